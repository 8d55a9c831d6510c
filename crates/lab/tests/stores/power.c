// A slow disk under LMDB that remembers what a power cut would leave of the two pages that say
// which commit is the last. They are kept in a file beside the database.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    char link[64], path[4096] = {0}, staged[4200], kept[4200], head[2 * getpagesize()];
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data.mdb")) {
        ssize_t length = pread(fd, head, sizeof head, 0);
        usleep(100000);
        sprintf(staged, "%s.staged", path);
        sprintf(kept, "%s.synced", path);
        int out = open(staged, O_WRONLY | O_CREAT | O_TRUNC, 0600);
        if (write(out, head, length) != length || close(out) || rename(staged, kept)) return -1;
    }
    return syscall(SYS_fdatasync, fd);
}
