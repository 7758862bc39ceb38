// Preloaded into a daemon. While its folder has a file `slow-disk`, files are read at 250 kB a second and a sync takes
// a second and a half. A file `clock` holds the seconds that are added to the wall clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

// The detector's commands inherit the shim, and must be spared.
static int is_set(const char *file) {
    int saved = errno, set = !strcmp(program_invocation_short_name, "driftnet") && !access(file, F_OK);
    errno = saved;
    return set;
}

static ssize_t slowly(int fd, ssize_t bytes) {
    struct stat file;
    if (bytes > 0 && is_set("slow-disk") && !fstat(fd, &file) && S_ISREG(file.st_mode) && file.st_size)
        usleep(4 * bytes);
    return bytes;
}

static int sync_slowly(int fd) {
    if (is_set("slow-disk")) usleep(1500000);
    return REAL(fsync)(fd);
}

ssize_t read(int fd, void *to, size_t size) { return slowly(fd, REAL(read)(fd, to, size)); }
ssize_t pread64(int fd, void *to, size_t size, off64_t at) { return slowly(fd, REAL(pread64)(fd, to, size, at)); }
int fsync(int fd) { return sync_slowly(fd); }
int fdatasync(int fd) { return sync_slowly(fd); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    long offset;
    FILE *file = clock == CLOCK_REALTIME && is_set("clock") ? fopen("clock", "r") : NULL;
    if (file && fscanf(file, "%ld", &offset) == 1) time->tv_sec += offset;
    if (file) fclose(file);
    return result;
}
