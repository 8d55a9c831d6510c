/* Loaded into a single coordinator, this makes its disk bad.
 *
 * A file with the sticky bit has a bad sector: every read gives EIO. A file that replaces it is sound.
 * While the file named by $SLOW_DISK exists, each read or write of a blob takes 20 ms and 400 ns a byte. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int fails(int fd, size_t bytes, int reading) {
    struct stat file;
    if (fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
    if (reading && file.st_mode & S_ISVTX) return errno = EIO;
    if (access(getenv("SLOW_DISK"), F_OK)) return 0;
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (reading && bytes > (size_t)file.st_size) bytes = file.st_size;
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/blobs/")) usleep(20000 + bytes * 2 / 5);
    return 0;
}

#define REAL(name) \
    static __typeof__(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)

ssize_t read(int fd, void *to, size_t bytes) {
    REAL(read);
    return fails(fd, bytes, 1) ? -1 : real(fd, to, bytes);
}

ssize_t pread64(int fd, void *to, size_t bytes, off64_t at) {
    REAL(pread64);
    return fails(fd, bytes, 1) ? -1 : real(fd, to, bytes, at);
}

ssize_t write(int fd, const void *from, size_t bytes) {
    REAL(write);
    return fails(fd, bytes, 0) ? -1 : real(fd, from, bytes);
}
