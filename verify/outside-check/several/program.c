// A stand-in for a release of Driftnet's program, small enough to be released many times in one run.
// Each start as a boat's daemon is noted in `launches`. The program then fails as its TAG says, or becomes the REAL one.
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **words) {
    if (count > 1 && !strcmp(words[1], "boat")) {
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        FILE *notes = fopen("launches", "a");
        fprintf(notes, "%ld.%09ld %s %s\n", now.tv_sec, now.tv_nsec, TAG, getenv("DRIFTNET_LAUNCH"));
        fclose(notes);
    }
    if (strstr(TAG, "crashes")) return 3;
    while (strstr(TAG, "hangs")) pause();
    if (strstr(TAG, "deaf") && unshare(CLONE_NEWNET)) return 4;
    // The alarm outlasts the exec, and ends the daemon during its trial or soon after.
    if (strstr(TAG, "dies")) alarm(6);
    execv(REAL, words);
    return 5;
}
