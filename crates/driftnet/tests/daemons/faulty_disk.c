// The half of faulty_disk.rs that is loaded into the program under test. It stands in front of the C library's file calls,
// and obeys rules that the test changes in a shared file.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { WRITE = 1, SYNC = 2, READ = 4, STAT = 8, NAME = 16 };
enum { FAIL, HANG, SLOW, KILL };
enum { RULES = 256 };

static struct rule {
    _Atomic uint32_t calls, effect, argument, first, last, seen, struck;
    char path[228];
} *rules;

__attribute__((constructor)) static void map_rules(void) {
    const char *path = getenv("FAULTY_DISK");
    int file = path ? open(path, O_RDWR) : -1;
    if (file < 0) return;
    void *mapped = mmap(NULL, RULES * sizeof *rules, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (mapped != MAP_FAILED) rules = mapped;
    close(file);
}

// What `name` is called from the root, or the open file itself if there is no name.
static void full_path(char *full, int at, const char *name) {
    char link[32] = "/proc/self/cwd";
    if (at != AT_FDCWD) snprintf(link, sizeof link, "/proc/self/fd/%d", at);
    ssize_t len = name && *name == '/' ? 0 : readlink(link, full, PATH_MAX);
    if (len < 0) len = 0;
    while (name && !strncmp(name, "./", 2)) name += 2;
    snprintf(full + len, PATH_MAX, "%s%s", len && name && *name ? "/" : "", name ? name : "");
}

// Whether the call must fail, with errno set.
static int strikes(uint32_t call, int at, const char *name) {
    char path[2 * PATH_MAX] = "";
    for (struct rule *rule = rules; rules && rule < rules + RULES; rule++) {
        if (!(rule->calls & call)) continue;
        if (!*path) full_path(path, at, name);
        if (!strstr(path, rule->path)) continue;
        uint32_t nth = ++rule->seen;
        if (nth < rule->first || nth > rule->last) continue;
        rule->struck++;
        if (rule->effect == KILL) kill(getpid(), SIGKILL);
        if (rule->effect == SLOW) usleep(1000 * rule->argument);
        while (rule->effect == HANG && rule->calls) usleep(5000);
        if (rule->effect == FAIL) return errno = rule->argument, 1;
    }
    return 0;
}

#define GUARD(type, name, call, at, path, parameters, ...) \
    type name parameters { \
        if (strikes(call, at, path)) return -1; \
        static type(*real) parameters; \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        return real(__VA_ARGS__); \
    }

GUARD(ssize_t, write, WRITE, fd, NULL, (int fd, const void *from, size_t n), fd, from, n)
GUARD(ssize_t, pwrite64, WRITE, fd, NULL, (int fd, const void *from, size_t n, off64_t at), fd, from, n, at)
GUARD(ssize_t, copy_file_range, WRITE, to, NULL, (int from, off64_t *a, int to, off64_t *b, size_t n, unsigned flags), from, a, to, b, n, flags)
GUARD(int, fsync, SYNC, fd, NULL, (int fd), fd)
GUARD(int, fdatasync, SYNC, fd, NULL, (int fd), fd)
GUARD(ssize_t, read, READ, fd, NULL, (int fd, void *to, size_t n), fd, to, n)
GUARD(ssize_t, pread64, READ, fd, NULL, (int fd, void *to, size_t n, off64_t at), fd, to, n, at)
GUARD(int, statx, STAT, at, path, (int at, const char *path, int flags, unsigned mask, struct statx *to), at, path, flags, mask, to)
GUARD(int, stat64, STAT, AT_FDCWD, path, (const char *path, struct stat64 *to), path, to)
GUARD(int, lstat64, STAT, AT_FDCWD, path, (const char *path, struct stat64 *to), path, to)
GUARD(int, rename, NAME, AT_FDCWD, to, (const char *from, const char *to), from, to)
GUARD(int, mkdir, NAME, AT_FDCWD, path, (const char *path, mode_t mode), path, mode)
GUARD(int, symlink, NAME, AT_FDCWD, path, (const char *target, const char *path), target, path)
GUARD(int, linkat, NAME, at, path, (int from, const char *old, int at, const char *path, int flags), from, old, at, path, flags)
GUARD(int, unlink, NAME, AT_FDCWD, path, (const char *path), path)
GUARD(int, unlinkat, NAME, at, path, (int at, const char *path, int flags), at, path, flags)

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    return flags & O_CREAT && strikes(NAME, AT_FDCWD, path) ? -1 : openat(AT_FDCWD, path, flags, mode);
}
