// Preloaded into Garage to turn off Nagle's algorithm, for which it has no setting. With it on,
// a put or a get often waits 40 ms for a delayed ACK. Accepted sockets inherit the option.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int socket(int domain, int type, int protocol) {
    int fd = syscall(SYS_socket, domain, type, protocol), on = 1;
    if (fd >= 0) setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on); // refused unless TCP
    return fd;
}
