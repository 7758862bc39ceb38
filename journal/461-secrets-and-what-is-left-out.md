# Secrets, and what is left out

`publish` sent a model hub's token, a JSON Web Key and a link to `.env` to every boat. It also left out `thresholds.env`, and
signed a release that was its base byte for byte.

## Tokens

The rules are one table of patterns on the `regex` crate. Scanners for source code have hundreds of rules and expect a person to
dismiss false finds. Here a find cannot be overridden, and the input is mostly weights, so each rule must be nearly certain.

| Danger | Guard |
|---|---|
| Placeholders, such as `hf_xxxx…` and AWS's `…EXAMPLE` | The random part must have nine different characters, and be in one case or have a fifth of each. |
| Weights of eight bits. With a mean of 97 and a deviation of 12, we reckon that `hf_` and 34 letters turn up once in some hundreds of megabytes | There must be a byte that is unlike a letter within two before and four after. A plain word boundary would not do: in a pickle, such as `training_args.bin`, the opcode `q` follows the token at once. |
| Names in programs | This was not foreseen. The first version refused Hugging Face's own `hf_xet` library for the symbol `_6hf_xet14PyXetTaskState…`. A prefix that follows a length inside a word is now passed over. |
| Base64 for URLs | Not foreseen either. Weights encrypted with Fernet spell `hf_` or `sk-` about once a megabyte. A token inside a long passage, wrapped or not, is passed over. |
| A data set's `private` split | A path is no key. Nor is a value under a bare `private` or `secret`, if the text before it speaks of digests and not of keys. |
| JSON Web Tokens | Not looked for. Model cards carry public ones, as `verifyToken`. |
| A bare `token` or `key` before 32 digits | Not looked for. Data sets name their samples so. |

The guard for weights at first hid a token beside `\n` in a JSON string, since both of those bytes are like letters. An escape is
now an edge. Named keys were missed where no colon or equals sign came straight after the name, as on a command line.

Before those last rules were added, no secret was found in six snapshots from Hugging Face (GPT-2, Whisper tiny, ResNet-18, DistilBERT, and MiniLM as safetensors and as
plain and quantised ONNX), in five files of 100 MB of narrow eight-bit noise, or in the Python packages of TensorFlow, OpenVINO and
NumPy with all that they depend on.

## Links

A link is judged by each place that it leads through, as written and as resolved, since `~/.aws` is often a link itself. To leave
out all that leads into clutter would break a hub's snapshots, which point into `.cache`, and git-annex and DVC, which point into
`.git` and `.dvc`. Those stores are excepted. The folders that the model itself lies in do not count.

## Asking

| Option | What came of it |
|---|---|
| Send `NAME.env`, and trust the search | `prod.env` with a short password would go to the boats. |
| Ask about everything that is left out | Every pipeline with a `.git` would pass `--yes`, and so lose all the other questions. |
| Send whatever the base has | A password that is added to such a file later would go unasked. |
| Ask only where the name is doubtful or nothing else has changed, with `--include` and `--exclude` as answers | Chosen. |

A repeated `publish` asks too. It would otherwise answer "already published" to a folder whose only change is such a file.
The cost is that a pipeline with a `prod.env` in its model must add `--exclude prod.env` once.

## Backups

A backup through the API held the webhook's address, while it said that it had no keys. It now lacks both routes of `[notify]`,
since a command often holds the same address. A restored shore could then wake nobody, so `backup` and `restore` both say so.
