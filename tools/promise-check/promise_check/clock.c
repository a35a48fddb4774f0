// Gives one process clocks of its own, which can be changed while it runs. It is for LD_PRELOAD.
// CLOCK_FILE holds two 64-bit offsets in nanoseconds: the wall clock's, and the monotonic clocks'.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int64_t none[2];
static volatile int64_t *offsets = none;

static void shift(struct timespec *time, int64_t by) {
    int64_t ns = time->tv_sec * 1000000000LL + time->tv_nsec + by;
    time->tv_sec = ns / 1000000000, time->tv_nsec = ns % 1000000000;
}

// It asks the kernel, since it takes the place of the vDSO's function.
static int moved(clockid_t clock, struct timespec *time) {
    int is_wall = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
    int is_steady = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME;
    int64_t offset;
    do {
        offset = offsets[is_steady];
        if (syscall(SYS_clock_gettime, clock, time)) return -errno;
    } while (offset != offsets[is_steady]);
    if (is_wall || is_steady) shift(time, offset);
    return 0;
}

// A worker reads its steady clock straight from the vDSO, past the C library. So this process's own
// copy of that function is made to jump here. On other processors that clock stays right.
__attribute__((constructor)) static void start(void) {
    int file = open(getenv("CLOCK_FILE"), O_RDONLY);
    offsets = mmap(0, 16, PROT_READ, MAP_SHARED, file, 0);
    close(file);
#ifdef __x86_64__
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; // movabs rax, TARGET; jmp rax
    void *target = moved;
    memcpy(jump + 2, &target, sizeof target);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    int memory = open("/proc/self/mem", O_RDWR);
    if (!entry || pwrite(memory, jump, sizeof jump, (off_t)entry) != sizeof jump) abort();
    close(memory);
#endif
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    return moved(clock, time) ? -1 : 0;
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
