# C24: commands panicked on a closed stderr

**Seen.** With `2>&1 | head`, a command exited 101, often after it had taken effect.

**Cause.** `eprintln!` panics if it cannot write.

**Fix.** Everything goes through `warn`, which does not. Clippy now refuses the printing macros in the program.

**Test.** `an_exit_code_is_true_though_nobody_reads_stderr`. **Cost.** None.

**An independent check** ran nine commands with stderr closed and full, and with both streams closed. Every exit code was true. With stdout on a full disk, a command that had taken effect exited 1. That is [O7](O7-exit-1-after-an-effect.md).
