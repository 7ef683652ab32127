// Shows Java each call by which the JDK reads or changes a file under one folder, before the call is made, and lets Java fail it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

// In the order of Call.Kind.
enum kind { CREATE, MKDIR, WRITE, TRUNCATE, SYNC, RENAME, DELETE, MEASURE, READ };

// Returns a negated errno to fail the call. For MEASURE it returns the free bytes.
typedef long (*hook_t)(int kind, const char *path, long end);

static hook_t hook;
static char root[PATH_MAX];
static __thread int in_hook;

#define REAL(name) ((__typeof__(&name)) dlsym(RTLD_NEXT, #name))

void shim_watch(const char *folder, hook_t java) {
    strncpy(root, folder, sizeof root - 1);
    hook = java;
}

static int is_watched(const char *path) {
    return hook && !in_hook && strncmp(path, root, strlen(root)) == 0;
}

static long ask(enum kind kind, const char *path, long end) {
    in_hook = 1;
    long answer = hook(kind, path, end);
    in_hook = 0;
    if (answer < 0) {
        errno = -answer;
    }
    return answer;
}

static int fails(enum kind kind, const char *path, long end) {
    return is_watched(path) && ask(kind, path, end) < 0;
}

static int names_watched(int fd, char *path) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = hook && !in_hook ? readlink(link, path, PATH_MAX - 1) : 0;
    path[length < 0 ? 0 : length] = 0;
    return is_watched(path);
}

// A negative offset stands for the descriptor's own.
static int write_fails(int fd, off64_t offset, size_t bytes) {
    char path[PATH_MAX];
    if (!names_watched(fd, path)) {
        return 0;
    }
    if (offset < 0) {
        offset = lseek64(fd, 0, fcntl(fd, F_GETFL) & O_APPEND ? SEEK_END : SEEK_CUR);
    }
    return ask(WRITE, path, offset + bytes) < 0;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if ((flags & (O_CREAT | O_TRUNC)) && fails(CREATE, path, 0)) {
        return -1;
    }
    return REAL(open64)(path, flags, mode);
}

static int read_fails(int fd) {
    char path[PATH_MAX];
    return names_watched(fd, path) && ask(READ, path, 0) < 0;
}

ssize_t read(int fd, void *bytes, size_t count) {
    static __typeof__(&read) real;
    real = real ? real : REAL(read);
    return read_fails(fd) ? -1 : real(fd, bytes, count);
}

ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    return read_fails(fd) ? -1 : REAL(pread64)(fd, bytes, count, offset);
}

ssize_t write(int fd, const void *bytes, size_t count) {
    static __typeof__(&write) real;
    real = real ? real : REAL(write);
    return write_fails(fd, -1, count) ? -1 : real(fd, bytes, count);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    return write_fails(fd, offset, count) ? -1 : REAL(pwrite64)(fd, bytes, count, offset);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    static __typeof__(&writev) real;
    real = real ? real : REAL(writev);
    size_t bytes = 0;
    for (int i = 0; i < count; i++) {
        bytes += parts[i].iov_len;
    }
    return write_fails(fd, -1, bytes) ? -1 : real(fd, parts, count);
}

int ftruncate64(int fd, off64_t length) {
    char path[PATH_MAX];
    return names_watched(fd, path) && ask(TRUNCATE, path, length) < 0 ? -1 : REAL(ftruncate64)(fd, length);
}

// Java keeps what a sync makes durable, so the real disk need not be waited for.
int fsync(int fd) {
    char path[PATH_MAX];
    if (names_watched(fd, path)) {
        return ask(SYNC, path, 0) < 0 ? -1 : 0;
    }
    return REAL(fsync)(fd);
}

int fdatasync(int fd) {
    return fsync(fd);
}

int mkdir(const char *path, mode_t mode) {
    return access(path, F_OK) != 0 && fails(MKDIR, path, 0) ? -1 : REAL(mkdir)(path, mode);
}

int rename(const char *from, const char *to) {
    return fails(RENAME, to, 0) ? -1 : REAL(rename)(from, to);
}

int unlink(const char *path) {
    return fails(DELETE, path, 0) ? -1 : REAL(unlink)(path);
}

int rmdir(const char *path) {
    return fails(DELETE, path, 0) ? -1 : REAL(rmdir)(path);
}

int remove(const char *path) {
    return fails(DELETE, path, 0) ? -1 : REAL(remove)(path);
}

int statvfs64(const char *path, struct statvfs64 *space) {
    int result = REAL(statvfs64)(path, space);
    long bytes = result == 0 && is_watched(path) ? ask(MEASURE, path, 0) : -1;
    if (bytes >= 0) {
        space->f_bfree = space->f_bavail = bytes / space->f_frsize;
    }
    return result;
}
