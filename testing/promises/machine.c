// Preloaded into a node, this hangs its disk, skips its syncs and moves its clock, as the file $MACHINE_STATE says at each call.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { SYNCS_LIE = -1, WELL, SYNCS_HANG, ALL_HANGS };

struct state {
    int64_t disk, device, clock_seconds;
};

static struct state well;
static volatile struct state *state = &well;

__attribute__((constructor)) static void map_state(void) {
    int fd = open(getenv("MACHINE_STATE"), O_RDONLY);
    state = mmap(NULL, sizeof well, PROT_READ, MAP_SHARED, fd, 0);
    close(fd);
}

static void hang(int fd, int from) {
    struct stat file;
    while (state->disk >= from && fstat(fd, &file) == 0 && file.st_dev == (dev_t) state->device) {
        usleep(20000);
    }
}

#define REAL(name) ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

int fsync(int fd) { return hang(fd, SYNCS_HANG), state->disk == SYNCS_LIE ? 0 : REAL(fsync)(fd); }
int fdatasync(int fd) { return hang(fd, SYNCS_HANG), state->disk == SYNCS_LIE ? 0 : REAL(fdatasync)(fd); }
ssize_t read(int fd, void *to, size_t n) { return hang(fd, ALL_HANGS), REAL(read)(fd, to, n); }
ssize_t write(int fd, const void *from, size_t n) { return hang(fd, ALL_HANGS), REAL(write)(fd, from, n); }
ssize_t pread64(int fd, void *to, size_t n, off64_t at) { return hang(fd, ALL_HANGS), REAL(pread64)(fd, to, n, at); }

ssize_t pwrite64(int fd, const void *from, size_t n, off64_t at) {
    return hang(fd, ALL_HANGS), REAL(pwrite64)(fd, from, n, at);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = REAL(clock_gettime)(clock, now);
    now->tv_sec += clock == CLOCK_REALTIME ? state->clock_seconds : 0;
    return failed;
}
