// Disks with a volatile write cache, in memory, served by FUSE for loop devices.
//
// A write is safe only once a flush has been answered, which is all that a real disk promises.
//
// Usage: PROGRAM MOUNTPOINT DISKS MIB. The mount has the files 0, 1, ... and `control`.
// Reading `control` gives a 1 or a 0 for each disk's power. It takes these lines:
//
//   cut DISK KEEP                   Cut the power now. KEEP percent of the unflushed writes
//                                   survive, some of them torn.
//   arm DISK KEEP ALL FLUSHES TEXT  After a write that contains TEXT, or at once if that is `-`, cut
//                                   in place of the FLUSHES-th flush. With ALL, cut every disk.
//   on DISK                         Restore the power, and forget any `arm`.
#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse.h>
#include <sched.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

enum { SECTOR = 512, DISKS_MAX = 8 };

typedef struct {
    off_t at;
    size_t bytes;
    char *before;
} Write;

// A cut that waits for its moment. There is none while `flushes_left` is 0.
typedef struct {
    int keep_percent, is_for_all, flushes_left;
    char text[128];
    bool has_seen_text;
} Trigger;

typedef struct {
    char *image;
    Write *unflushed;
    int count, room;
    bool is_off;
    Trigger trigger;
} Disk;

static Disk disks[DISKS_MAX];
static int disk_count;
static off_t disk_bytes;

// Going from the newest write to the oldest, each sector ends as the newest survivor left it.
static void cut(Disk *disk, int keep_percent) {
    bool *settled = calloc(disk_bytes / SECTOR, sizeof(bool));
    while (disk->count) {
        Write write = disk->unflushed[--disk->count];
        bool is_kept = rand() % 100 < keep_percent;
        bool is_torn = keep_percent % 100 && rand() % 3 == 0;
        for (size_t at = 0; at < write.bytes; at += SECTOR) {
            bool *is_settled = &settled[(write.at + at) / SECTOR];
            *is_settled |= is_torn ? rand() % 100 < 90 : is_kept;
            if (!*is_settled) memcpy(disk->image + write.at + at, write.before + at, SECTOR);
        }
        free(write.before);
    }
    free(settled);
    disk->is_off = true;
}

// Gives NULL for the root and for `control`.
static Disk *disk_of(const char *path) {
    int number = path[1] - '0';
    return number >= 0 && number < disk_count ? &disks[number] : NULL;
}

static bool control(const char *line) {
    int number, keep_percent;
    if (sscanf(line, "%*s %d", &number) != 1 || number >= disk_count) return false;
    Disk *disk = &disks[number];
    Trigger trigger;
    if (sscanf(line, "cut %*d %d", &keep_percent) == 1) {
        cut(disk, keep_percent);
    } else if (sscanf(line, "arm %*d %d %d %d %127s", &trigger.keep_percent, &trigger.is_for_all,
                      &trigger.flushes_left, trigger.text) == 4) {
        trigger.has_seen_text = !strcmp(trigger.text, "-");
        disk->trigger = trigger;
    } else if (!strncmp(line, "on", 2)) {
        disk->is_off = false;
        disk->trigger.flushes_left = 0;
    } else {
        return false;
    }
    return true;
}

static int do_write(const char *path, const char *data, size_t bytes, off_t at,
                    struct fuse_file_info *file) {
    Disk *disk = disk_of(path);
    if (!disk) return control(strndupa(data, bytes)) ? (int)bytes : -EINVAL;
    if (disk->is_off || at % SECTOR || bytes % SECTOR || at + bytes > disk_bytes) return -EIO;
    if (disk->count == disk->room) {
        disk->room += 1024;
        disk->unflushed = realloc(disk->unflushed, disk->room * sizeof(Write));
    }
    char *before = memcpy(malloc(bytes), disk->image + at, bytes);
    disk->unflushed[disk->count++] = (Write){at, bytes, before};
    memcpy(disk->image + at, data, bytes);
    Trigger *trigger = &disk->trigger;
    if (trigger->flushes_left && !trigger->has_seen_text)
        trigger->has_seen_text = memmem(data, bytes, trigger->text, strlen(trigger->text));
    return bytes;
}

static int do_flush(const char *path, int is_data_only, struct fuse_file_info *file) {
    Disk *disk = disk_of(path);
    if (!disk) return 0;
    Trigger *trigger = &disk->trigger;
    bool counts = !disk->is_off && trigger->flushes_left && trigger->has_seen_text;
    if (counts && --trigger->flushes_left == 0) {
        for (Disk *other = disks; other < disks + disk_count; other++)
            if (trigger->is_for_all || other == disk) cut(other, trigger->keep_percent);
    }
    if (disk->is_off) return -EIO;
    while (disk->count) free(disk->unflushed[--disk->count].before);
    return 0;
}

static int do_read(const char *path, char *data, size_t bytes, off_t at,
                   struct fuse_file_info *file) {
    Disk *disk = disk_of(path);
    if (!disk) {
        for (int number = 0; number < disk_count; number++)
            data[number] = disks[number].is_off ? '0' : '1';
        return at ? 0 : disk_count;
    }
    if (disk->is_off || at + bytes > disk_bytes) return -EIO;
    memcpy(data, disk->image + at, bytes);
    return bytes;
}

static int do_stat(const char *path, struct stat *about, struct fuse_file_info *file) {
    *about = (struct stat){
        .st_mode = path[1] ? S_IFREG | 0600 : S_IFDIR | 0700,
        .st_nlink = 1,
        .st_size = disk_of(path) ? disk_bytes : 0,
    };
    return 0;
}

static void *do_init(struct fuse_conn_info *connection, struct fuse_config *config) {
    config->direct_io = 1;
    // So that this can never be the process that is left to unmount a disk that it serves.
    unshare(CLONE_NEWNS);
    return NULL;
}

int main(int count, char **words) {
    disk_count = atoi(words[2]);
    disk_bytes = (off_t)atoi(words[3]) << 20;
    srand(time(NULL));
    for (int number = 0; number < disk_count; number++)
        disks[number].image = mmap(NULL, disk_bytes, PROT_READ | PROT_WRITE,
                                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    struct fuse_operations operations = {
        .init = do_init, .getattr = do_stat, .read = do_read, .write = do_write, .fsync = do_flush,
    };
    char *in_the_foreground_on_one_thread[] = {words[0], "-f", "-s", words[1], NULL};
    return fuse_main(4, in_the_foreground_on_one_thread, &operations, NULL);
}
