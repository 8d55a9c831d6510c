// Linked with deploy/garage-metasync.c. Threads commit and send while another's sync is under way,
// which one put at a time seldom brings about. Exits with 1 if anything is sent before it is durable.
#include <pthread.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

static _Atomic long written, committed, durable;
static int database, sockets[2];

int fdatasync(int fd) {
    long covered = written;
    usleep(50000);
    if (fd == database) durable = covered;
    return 0;
}

static void *acknowledge(void *way) {
    long wanted = committed;
    struct iovec byte = {"", 1};
    if ((long)way == 0) send(sockets[0], "", 1, 0);
    if ((long)way == 1) sendmsg(sockets[0], &(struct msghdr){.msg_iov = &byte, .msg_iovlen = 1}, 0);
    if ((long)way == 2) writev(sockets[0], &byte, 1);
    if (durable < wanted) _exit(1);
    return NULL;
}

int main(void) {
    database = fileno(tmpfile());
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets)) return 2;
    for (long way = 0; way < 3; way++) {
        // The second sender needs the first's sync, and the third needs one that begins later.
        pthread_t senders[3];
        for (int i = 0; i < 3; i++) {
            if (i != 1) written++, pwrite(database, "", 1, 0), committed++;
            pthread_create(&senders[i], NULL, acknowledge, (void *)way);
            usleep(10000);
        }
        for (int i = 0; i < 3; i++) pthread_join(senders[i], NULL);
    }
}
