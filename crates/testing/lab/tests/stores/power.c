// A disk under LMDB that remembers what a power cut would leave of the two pages that say
// which commit is the last. They are kept in a file beside the database. Another makes it slow.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// Syncs may overlap, as on a real disk. The one that began last counts.
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long begun, counted;

int fdatasync(int fd) {
    char link[64], path[4096] = {0}, slow[4200], staged[4200], kept[4200], head[2 * getpagesize()];
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data.mdb")) {
        sprintf(slow, "%s.slow", path);
        sprintf(staged, "%s.staged", path);
        sprintf(kept, "%s.synced", path);
        pthread_mutex_lock(&lock);
        long turn = ++begun, length = pread(fd, head, sizeof head, 0);
        pthread_mutex_unlock(&lock);
        if (!access(slow, F_OK)) usleep(100000);
        pthread_mutex_lock(&lock);
        if (turn > counted) {
            counted = turn;
            int out = open(staged, O_WRONLY | O_CREAT | O_TRUNC, 0600);
            if (write(out, head, length) != length || close(out) || rename(staged, kept)) _exit(1);
        }
        pthread_mutex_unlock(&lock);
    }
    return syscall(SYS_fdatasync, fd);
}
