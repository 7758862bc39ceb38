"""The programs that the benchmarks compare, and where their results go."""

import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
OUT = ROOT / "target" / "bench"
BASELINE = "61eb8df"  # The commit tagged `baseline`.


def add_arguments(parser, program):
    parser.add_argument("--baseline", type=Path, help=f"the old {program} (default: build {BASELINE})")
    parser.add_argument("--current", type=Path, help=f"the new {program} (default: build this tree)")
    parser.add_argument("--out", type=Path, default=OUT, help="a folder for the results")


def both(args, program):
    return {"baseline": baseline(args, program), "current": current(args, program)}


def current(args, program):
    return args.current.resolve() if args.current else build(ROOT, program)


def baseline(args, program):
    if args.baseline:
        return args.baseline.resolve()
    tree = OUT / BASELINE
    if not tree.exists():
        archive = subprocess.check_output(["git", "archive", BASELINE], cwd=ROOT)
        tree.mkdir(parents=True)
        subprocess.run(["tar", "-x"], input=archive, cwd=tree, check=True)
    return build(tree, program)


def build(tree, program):
    command = ["cargo", "build", "--release", "--target-dir", "target", "--package", program]
    subprocess.run(command, cwd=tree, check=True)
    return tree / "target" / "release" / program
