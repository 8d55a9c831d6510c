// A disk under LMDB that remembers what a power cut would leave of the two pages that say
// which commit is the last. They are kept in a file beside the database. Another makes it slow.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t one_at_a_time = PTHREAD_MUTEX_INITIALIZER;

int fdatasync(int fd) {
    char link[64], path[4096] = {0}, slow[4200], staged[4200], kept[4200], head[2 * getpagesize()];
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data.mdb")) {
        pthread_mutex_lock(&one_at_a_time);
        ssize_t length = pread(fd, head, sizeof head, 0);
        sprintf(slow, "%s.slow", path);
        if (!access(slow, F_OK)) usleep(100000);
        sprintf(staged, "%s.staged", path);
        sprintf(kept, "%s.synced", path);
        int out = open(staged, O_WRONLY | O_CREAT | O_TRUNC, 0600);
        int failed = write(out, head, length) != length || close(out) || rename(staged, kept);
        pthread_mutex_unlock(&one_at_a_time);
        if (failed) return -1;
    }
    return syscall(SYS_fdatasync, fd);
}
