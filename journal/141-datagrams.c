// What a 1,472-byte datagram costs on loopback, sent and received in three ways. Build: cc -O2 FILE
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/udp.h>
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>

enum { SIZE = 1472, BATCH = 32, ROUNDS = 5000 };
static char bytes[65536];

static double cpu(void) {
    struct timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

int main(void) {
    const char *names[] = {"one by one", "sendmmsg, recvmmsg", "GSO, GRO"};
    struct iovec one = {bytes, SIZE};
    struct mmsghdr batch[BATCH] = {0};
    for (int i = 0; i < BATCH; i++) batch[i].msg_hdr = (struct msghdr){.msg_iov = &one, .msg_iovlen = 1};
    for (int way = 0; way < 3; way++) {
        int from = socket(AF_INET, SOCK_DGRAM, 0), to = socket(AF_INET, SOCK_DGRAM, 0), size = SIZE, on = 1;
        struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
        socklen_t len = sizeof address;
        bind(to, (void *)&address, len);
        getsockname(to, (void *)&address, &len);
        connect(from, (void *)&address, len);
        if (way == 2) {
            setsockopt(from, SOL_UDP, UDP_SEGMENT, &size, sizeof size);
            setsockopt(to, SOL_UDP, UDP_GRO, &on, sizeof on);
        }
        double sending = 0, receiving = 0;
        for (int round = 0; round < ROUNDS; round++) {
            double start = cpu();
            if (way == 0) for (int i = 0; i < BATCH; i++) send(from, bytes, SIZE, 0);
            if (way == 1) sendmmsg(from, batch, BATCH, 0);
            if (way == 2) send(from, bytes, SIZE * BATCH, 0);
            double sent = cpu();
            if (way == 1) recvmmsg(to, batch, BATCH, 0, 0);
            else for (int got = 0; got < SIZE * BATCH;) got += recv(to, bytes, sizeof bytes, 0);
            sending += sent - start;
            receiving += cpu() - sent;
        }
        printf("%s: %.2f us to send, %.2f to receive\n", names[way], sending / ROUNDS / BATCH, receiving / ROUNDS / BATCH);
    }
}
