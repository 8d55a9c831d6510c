// Preloaded into Garage to make a commit durable before it is acknowledged. Garage always opens
// LMDB with MDB_NOMETASYNC: a commit's pages are synced, but the pointer to them, in one of the
// file's first two pages, only by the next commit. So nothing is sent while a pointer is unsynced.
// Syncing in the commit itself would hold LMDB's one write lock twice as long.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static _Atomic long commits, synced;
static _Atomic int database = -1;
static pthread_mutex_t syncing = PTHREAD_MUTEX_INITIALIZER;

// Nothing in Garage but LMDB calls this.
ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, length, offset);
    if (offset < 2 * getpagesize() && length < (size_t)getpagesize()) database = fd, commits++;
    return written;
}

static void settle(void) {
    long wanted = commits;
    if (synced >= wanted) return;
    pthread_mutex_lock(&syncing);
    if (synced < wanted) {
        long covered = commits;
        if (fdatasync(database)) abort();
        synced = covered;
    }
    pthread_mutex_unlock(&syncing);
}

ssize_t send(int fd, const void *bytes, size_t length, int flags) {
    settle();
    return syscall(SYS_sendto, fd, bytes, length, flags, NULL, 0);
}

ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
    settle();
    return syscall(SYS_sendmsg, fd, message, flags);
}

ssize_t writev(int fd, const struct iovec *pieces, int count) {
    if (fd != database) settle();
    return syscall(SYS_writev, fd, pieces, count);
}
