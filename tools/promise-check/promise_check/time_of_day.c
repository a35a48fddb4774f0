// PostgreSQL reads the time by `gettimeofday`. Preloaded beside clock.c, this gives it that clock.
#include <sys/time.h>
#include <time.h>

int gettimeofday(struct timeval *restrict out, void *restrict zone) {
    struct timespec time;
    if (clock_gettime(CLOCK_REALTIME, &time)) return -1;
    out->tv_sec = time.tv_sec, out->tv_usec = time.tv_nsec / 1000;
    return 0;
}
