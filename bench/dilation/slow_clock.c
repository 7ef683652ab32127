/*
 * Preloaded into a process, this makes its clocks run DILATION_FACTOR times too slowly, and stretches its timeouts to
 * match. It covers the calls that a JVM and Netty use. Clocks of CPU time are left alone.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <time.h>

#define NS_PER_S 1000000000LL

/* The next definition of a function, looked up at its first use, since others' constructors may run before ours. */
#define NEXT(name) ({ \
    static __typeof__(name) *next; \
    if (!next) next = dlsym(RTLD_NEXT, #name); \
    next; \
})

static int64_t setting(const char *name, int64_t *known) {
    if (!*known) *known = atoll(getenv(name));
    return *known;
}

static int64_t factor(void) {
    static int64_t known;
    return setting("DILATION_FACTOR", &known);
}

/* The instant at which a slow clock agrees with the true one. It is the same for all processes. */
static int64_t origin_ns(clockid_t clock) {
    static int64_t known;
    return clock == CLOCK_REALTIME ? setting("DILATION_ORIGIN_NS", &known) : 0;
}

static int64_t to_ns(const struct timespec *time) {
    return time->tv_sec * NS_PER_S + time->tv_nsec;
}

static struct timespec from_ns(int64_t ns) {
    return (struct timespec){ns / NS_PER_S, ns % NS_PER_S};
}

/* What would overflow is decades away, and so as good as never. */
static struct timespec stretch(const struct timespec *time, int64_t origin) {
    int64_t ns;
    int overflows = __builtin_mul_overflow(to_ns(time) - origin, factor(), &ns) || __builtin_add_overflow(ns, origin, &ns);
    return from_ns(overflows ? INT64_MAX : ns);
}

static int stretch_ms(int ms) {
    return ms <= 0 ? ms : ms > INT32_MAX / factor() ? INT32_MAX : ms * factor();
}

/* A condition variable doesn't say which clock it uses, but no machine has been up since 2001. */
static struct timespec true_deadline(const struct timespec *deadline) {
    return stretch(deadline, origin_ns(deadline->tv_sec > NS_PER_S ? CLOCK_REALTIME : CLOCK_MONOTONIC));
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = NEXT(clock_gettime)(clock, now);
    if (!failed && (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME)) {
        *now = from_ns(origin_ns(clock) + (to_ns(now) - origin_ns(clock)) / factor());
    }
    return failed;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    struct timespec later = true_deadline(deadline);
    return NEXT(pthread_cond_timedwait)(condition, mutex, &later);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *deadline) {
    struct timespec later = true_deadline(deadline);
    return NEXT(sem_timedwait)(semaphore, &later);
}

int poll(struct pollfd *files, nfds_t count, int timeout_ms) {
    return NEXT(poll)(files, count, stretch_ms(timeout_ms));
}

int epoll_wait(int epoll, struct epoll_event *events, int most, int timeout_ms) {
    return NEXT(epoll_wait)(epoll, events, most, stretch_ms(timeout_ms));
}

int epoll_pwait2(int epoll, struct epoll_event *events, int most, const struct timespec *timeout, const sigset_t *mask) {
    struct timespec longer = timeout ? stretch(timeout, 0) : from_ns(0);
    return NEXT(epoll_pwait2)(epoll, events, most, timeout ? &longer : NULL, mask);
}

int timerfd_settime(int timer, int flags, const struct itimerspec *wanted, struct itimerspec *old) {
    struct itimerspec longer = {stretch(&wanted->it_interval, 0), stretch(&wanted->it_value, 0)};
    return NEXT(timerfd_settime)(timer, flags, &longer, old);
}
