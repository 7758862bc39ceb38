# The drill

**The problem.** The runbook had been written from the design, and never followed. It is read once in years, by someone in a hurry, so nobody
would notice it rot.

| Option | |
|---|---|
| Tests that do the same as the page | We had those. They say nothing about the page. |
| Make the page from a script | The prose would live in comments, and serve the script. |
| **A script that types in the page's own commands** | Chosen. `docs/drill` takes the blocks under a heading, and checks what the prose says will happen. |

It stands in only for what a person or an installed station has: `systemctl`, an editor, a memory stick, and Ctrl-C. It takes two minutes, mostly
soaks, so it is a step of CI and not of `cargo test`.

## What following the pages showed

The tutorial worked as written. The runbook's commands did too, once they were commands, but its advice fell short:

- **It did not say that a stolen rollout key can still roll back every release so far.** The threat model did. In the drill the thief recalled the fleet's model
  after the rotation. The cure is to publish the same model again, which the page now says.
- A new shore that is told a shorter `--soak` keeps the signed stage's. The drill waited for what would have been an hour. The command now warns of that.
- `import` needs `--withdraw` too when `rotate` had it, and files were said to be "at shore" with no word of how they got there.
- A verdict read `Others: 0 of 0 down, score - (was -). p = 1.0e0`.

Triton's recipe was run once, with the server that PyPI's `nvidia-pytriton` carries. ROS 2's was not: Debian and PyPI have its libraries, and we found
the `ros2` command in neither.
