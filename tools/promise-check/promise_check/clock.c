// Gives one process clocks of its own, which can be changed while it runs. It is for LD_PRELOAD.
// CLOCK_FILE holds two 64-bit offsets in nanoseconds: the wall clock's, and the monotonic clock's.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int64_t none[2];
static volatile int64_t *offsets = none;

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("CLOCK_FILE"), O_RDONLY);
    offsets = mmap(0, 16, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

static void shift(struct timespec *time, int64_t by) {
    int64_t ns = time->tv_sec * 1000000000LL + time->tv_nsec + by;
    time->tv_sec = ns / 1000000000, time->tv_nsec = ns % 1000000000;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC) return real(clock, time);
    int64_t offset;
    do {
        offset = offsets[clock];
        real(clock, time);
    } while (offset != offsets[clock]);
    shift(time, offset);
    return 0;
}

// Rust waits until a time on the monotonic clock, which the kernel must be given as its own.
long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long a[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    va_end(list);
    struct timespec until;
    if (number == SYS_futex && ((int)a[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && a[3]) {
        until = *(struct timespec *)a[3];
        if (until.tv_sec < 4000000000LL) shift(&until, -offsets[CLOCK_MONOTONIC]);
        a[3] = (long)&until;
    }
    return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
