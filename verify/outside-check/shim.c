// Preloaded into a daemon. While its folder has a file `slow-disk`, files are read at 250 kB a second and a sync takes
// a second and a half. A file `clock` holds the seconds that are added to the wall clock. Reads fail on any file
// whose path contains the line in `bad-reads`. If BOOT_ID names a file, that is read in place of the kernel's boot ID.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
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

static int fails(int fd) {
    char part[200] = "", link[32], path[4096] = "";
    FILE *file = is_set("bad-reads") ? fopen("bad-reads", "r") : NULL;
    if (!file) return 0;
    int has_part = fscanf(file, "%199s", part) == 1;
    fclose(file);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!has_part || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, part)) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int fd, void *to, size_t size) { return fails(fd) ? -1 : slowly(fd, REAL(read)(fd, to, size)); }
ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    return fails(fd) ? -1 : slowly(fd, REAL(pread64)(fd, to, size, at));
}
int fsync(int fd) { return sync_slowly(fd); }
int fdatasync(int fd) { return sync_slowly(fd); }

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    if (getenv("BOOT_ID") && !strcmp(path, "/proc/sys/kernel/random/boot_id")) path = getenv("BOOT_ID");
    return REAL(open64)(path, flags, mode);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    long offset;
    FILE *file = clock == CLOCK_REALTIME && is_set("clock") ? fopen("clock", "r") : NULL;
    if (file && fscanf(file, "%ld", &offset) == 1) time->tv_sec += offset;
    if (file) fclose(file);
    return result;
}
