// Skips the syncs of files whose paths contain NO_SYNC, to show that the rig would catch a missing
// one. It is for LD_PRELOAD.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_unless_skipped(long call, int file) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("NO_SYNC"))) return 0;
    return syscall(call, file);
}

int fsync(int file) { return sync_unless_skipped(SYS_fsync, file); }
int fdatasync(int file) { return sync_unless_skipped(SYS_fdatasync, file); }
