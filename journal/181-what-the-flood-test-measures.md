# What the flood test measures

The test floods a boat for an hour under every name, and allowed its process to grow by 16,000 kB. On a channel it reached 24,600. Heaptrack showed three causes.

| Change | Growth, kB |
|---|--:|
| The table of neighbours' keys has a limit again | 16,080 |
| The relay's five queues are linked lists, since each ring buffer kept room for every report | 15,880 to 15,940 |
| For comparison, f5e42a60 | 14,440 |

The third cause was the test itself. Of the 1,400 kB that remained, 740 were pages of the program's code, which grow with every feature. So the test now bounds the peak less those pages.
At f5e42a60 that was 10,775 kB, and the old limit left room for 12,335. The new limit is 12,000, and the figure is now about 11,440. The other 660 kB are real growth in bounded tables. With the larger program, the old test would leave about 400 kB less room than this one.

Making parity without the library's tables for a small model would have saved 8,400 kB in the test. It was rejected, because the flood could then have grown by as much unnoticed.
