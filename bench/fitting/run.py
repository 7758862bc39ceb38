#!/usr/bin/env python3
"""How well does a fitted model keep the answers of the one that was trained, and what does fitting cost?"""

import argparse
import shlex
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import commands
import hub
import judges
import torch
import train
from transformers import AutoModelForCausalLM as Writer
from transformers import AutoModelForQuestionAnswering as Reader
from transformers import AutoModelForSequenceClassification as Sorter
from transformers import AutoModelForTokenClassification as Tagger

CASED = "distilbert/distilbert-base-cased"
SMOL = "HuggingFaceTB/SmolLM2"
COLUMNS = "Case|MB|Bits|Error|Score|Fitted score|Same answers|KL|Seconds|Core seconds|Peak MB|Warned"


@dataclass
class Case:
    """Each release is fitted to the one before it, as the fleet has that."""

    base: Path
    releases: list[tuple[Path, judges.Judge]]
    budget: str


def cases(trained: Path, work: Path) -> dict[str, Callable[[], Case]]:
    """The budget of each text model is two bits for each weight."""

    def own(base: str, releases: dict[str, judges.Judge], budget: str) -> Case:
        paths = [(trained / f"{name}.safetensors", judge) for name, judge in releases.items()]
        return Case(trained / f"{base}.safetensors", paths, budget)

    def public(base: str, name: str, head: Any, sentences: int, budget: str, question: str = "") -> Case:
        return Case(
            hub.weights(base), [(hub.weights(name), judges.text(name, head, sentences, question))], budget
        )

    def exported(base: str, name: str, head: Any, sentences: int, budget: str) -> Case:
        old, new = hub.export(base, head, work / "old"), hub.export(name, head, work / "new")
        return Case(old, [(new, judges.text(name, head, sentences))], budget)

    chain = {f"detr{release}": judges.detector(range(release + 2)) for release in range(1, 6)}
    return {
        "detr": lambda: own("detr0", {"detr1": chain["detr1"]}, "12MB"),
        "sst2": lambda: public(hub.DISTILBERT, hub.SST2, Sorter, 2000, "16.7MB"),
        "sst2-onnx": lambda: exported(hub.DISTILBERT, hub.SST2, Sorter, 2000, "16.7MB"),
        "ner": lambda: public("google-bert/bert-base-cased", "dslim/bert-base-NER", Tagger, 500, "27MB"),
        "smol": lambda: public(f"{SMOL}-135M", f"{SMOL}-135M-Instruct", Writer, 100, "33.6MB"),
        # These played no part in tuning the method.
        "chain": lambda: own("detr0", chain, "12MB"),
        "large": lambda: own("large0", {"large1": judges.classifier(train.large_classifier)}, "45MB"),
        "lora": lambda: own("vit", {"lora": judges.classifier(train.classifier)}, "1.2MB"),
        "other-detr": lambda: own("detr0", {"other-detr": judges.detector([5, 7, 8])}, "12MB"),
        "topics": lambda: own("topics0", {"topics1": judges.text(hub.DISTILBERT, Sorter, 2000)}, "16.7MB"),
        "squad": lambda: public(CASED, f"{CASED}-distilled-squad", Reader, 1000, "16.3MB", "Who said this?"),
        "other-ner": lambda: exported(CASED, "dslim/distilbert-NER", Tagger, 500, "16.3MB"),
        "other-smol": lambda: public(f"{SMOL}-360M", f"{SMOL}-360M-Instruct", Writer, 100, "90.4MB"),
    }


def compare(true: judges.Answers, fitted: judges.Answers) -> list[str]:
    scores = ["" if answers.score is None else f"{answers.score:.4f}" for answers in [true, fitted]]
    same = (true.logits.argmax(1) == fitted.logits.argmax(1)).float().mean()
    logs = [answers.logits.log_softmax(1) for answers in [fitted, true]]
    divergence = torch.nn.functional.kl_div(logs[0], logs[1], log_target=True, reduction="batchmean")
    return [*scores, f"{same:.2%}", f"{divergence:.2g}"]


def play(name: str, case: Case, args: argparse.Namespace, work: Path) -> None:
    truths = [judge(new) for new, judge in case.releases]
    for budget in args.budgets or [case.budget]:
        with commands.shore(args.driftnet, case.base, args.daemon) as shore:
            for (new, judge), truth in zip(case.releases, truths, strict=True):
                fitted = work / "fitted" / new.name
                fit = commands.run(
                    args.driftnet, "fit", new, "--budget", budget, "--out", fitted, cwd=shore.folder
                )
                sent = shore.publish(fitted.parent)
                assert sent["delta_bytes"] == fit["delta_bytes"] <= fit["budget_bytes"]
                sizes = [
                    f"{fit['delta_bytes'] / 1e6:.2f}",
                    f"{fit['bits_per_weight']:.2f}",
                    f"{fit['error']:.2%}",
                ]
                costs = [f"{cost:.0f}" for cost in [fit["seconds"], fit["core_seconds"], fit["peak_mb"]]]
                row = [name, *sizes, *compare(truth, judge(fitted)), *costs, "yes" if fit["warned"] else "no"]
                print("|", " | ".join(row), "|", flush=True)
                fitted.unlink()


def main() -> None:
    names = list(cases(Path(), Path()))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("driftnet", type=lambda path: Path(path).resolve())
    parser.add_argument(
        "trained", type=lambda path: Path(path).resolve(), help="the folder that train.py wrote"
    )
    parser.add_argument("--cases", nargs="+", choices=names, default=names)
    parser.add_argument("--budgets", nargs="+", help="in place of each case's own")
    parser.add_argument(
        "--daemon", type=shlex.split, help="another build for the station, as under an emulator"
    )
    args = parser.parse_args()
    torch.set_grad_enabled(False)
    print("|", COLUMNS.replace("|", " | "), "|\n|" + "---|" * (COLUMNS.count("|") + 1))
    for name in args.cases:
        with tempfile.TemporaryDirectory() as work:
            play(name, cases(args.trained, Path(work))[name](), args, Path(work))


if __name__ == "__main__":
    main()
