// Preloaded into Garage to make a commit durable before it is acknowledged. Garage always opens
// LMDB with MDB_NOMETASYNC: a commit's pages are synced, but the pointer to them, in one of the
// file's first two pages, only by the next commit. Nothing else in Garage calls pwrite.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, length, offset);
    int is_pointer = offset < 2 * getpagesize() && length < (size_t)getpagesize();
    return written > 0 && is_pointer && fdatasync(fd) ? -1 : written;
}
