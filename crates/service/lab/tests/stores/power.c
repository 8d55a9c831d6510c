// A disk under LMDB that remembers what a power cut would leave of the two pages that say
// which commit is the last. They are kept in a file beside the database. Another makes it slow.
// A block's file gets the sticky bit once its bytes are synced, and the set-user-ID bit once its name is.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// Syncs may overlap, as on a real disk. The one that began last counts.
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long begun, counted;

int fsync(int fd) {
    char link[64], path[4096] = {0};
    struct stat file;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/") && !fstat(fd, &file)) {
        if (S_ISREG(file.st_mode)) fchmod(fd, file.st_mode | S_ISVTX);
        DIR *folder = opendir(path);
        for (struct dirent *entry; folder && (entry = readdir(folder));)
            if (strlen(entry->d_name) == 64 && !fstatat(fd, entry->d_name, &file, 0))
                fchmodat(fd, entry->d_name, file.st_mode | S_ISUID, 0);
        if (folder) closedir(folder);
    }
    return syscall(SYS_fsync, fd);
}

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
