#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

/* Usage: proxy STATE_FILE NODE_COUNT PROXY_PORT BASE_PORT. Node i dials 127.1.i.j (counted from 1) to reach node j. */
enum { OPEN, STALLED, RESET };
static volatile struct { uint32_t bytes_per_second[64]; uint8_t modes[64][64]; } *state;
static double idle_times[64];
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_attr_t attributes;
struct flow { int input, output, source, target; };

static void limit_rate(int source, ssize_t byte_count) {
    uint32_t rate = state->bytes_per_second[source];
    if (!rate) return;
    struct timespec clock;
    clock_gettime(CLOCK_MONOTONIC, &clock);
    double now = clock.tv_sec + clock.tv_nsec / 1e9;
    pthread_mutex_lock(&mutex);
    double end = idle_times[source] = (idle_times[source] > now ? idle_times[source] : now) + (double)byte_count / rate;
    pthread_mutex_unlock(&mutex);
    if (end - now > 1e-3) usleep((end - now) * 1e6);
}

static void *copy_bytes(void *argument) {
    struct flow *flow = argument;
    volatile uint8_t *mode = &state->modes[flow->source][flow->target];
    char buffer[65536];
    ssize_t count;
    while ((count = read(flow->input, buffer, state->bytes_per_second[flow->source] ? 4096 : sizeof buffer)) > 0) {
        limit_rate(flow->source, count);
        while (*mode == STALLED) usleep(20000);
        if (*mode == RESET || send(flow->output, buffer, count, MSG_NOSIGNAL) != count) break;
    }
    while (*mode == STALLED) usleep(20000);
    shutdown(flow->input, SHUT_RDWR);
    shutdown(flow->output, SHUT_RDWR);
    return 0;
}

static int base_port;

static void *serve_connection(void *argument) {
    struct flow *flow = argument;
    struct sockaddr_in address = {AF_INET, htons(base_port + 3 * flow->target), {htonl(INADDR_LOOPBACK)}};
    struct linger reset = {1, 0};
    int enabled = 1;
    flow->output = socket(AF_INET, SOCK_STREAM, 0);
    for (int *descriptor = &flow->input; descriptor <= &flow->output; descriptor++) {
        setsockopt(*descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
        setsockopt(*descriptor, SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
    }
    struct flow reverse = {flow->output, flow->input, flow->target, flow->source};
    pthread_t thread;
    if (state->modes[flow->source][flow->target] == OPEN && state->modes[flow->target][flow->source] == OPEN
        && !connect(flow->output, (void *)&address, sizeof address) && !pthread_create(&thread, &attributes, copy_bytes, &reverse)) {
        copy_bytes(flow);
        pthread_join(thread, 0);
    }
    close(flow->input);
    close(flow->output);
    free(flow);
    return 0;
}

int main(int argument_count, char **arguments) {
    static struct pollfd listeners[64 * 64];
    int node_count = atoi(arguments[2]), enabled = 1;
    base_port = atoi(arguments[4]);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    state = mmap(0, sizeof *state, PROT_READ, MAP_SHARED, open(arguments[1], O_RDONLY), 0);
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, 256 << 10);
    for (int index = 0; index < node_count * node_count; index++) {
        uint32_t host = 0x7f010000 | (index / node_count + 1) << 8 | (index % node_count + 1);
        struct sockaddr_in address = {AF_INET, htons(atoi(arguments[3])), {htonl(host)}};
        listeners[index] = (struct pollfd){socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), POLLIN};
        setsockopt(listeners[index].fd, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
        if (bind(listeners[index].fd, (void *)&address, sizeof address) || listen(listeners[index].fd, 64)) return 1;
    }
    for (;;) {
        poll(listeners, node_count * node_count, -1);
        for (int index = 0, input; index < node_count * node_count; index++) {
            if (!listeners[index].revents || (input = accept(listeners[index].fd, 0, 0)) < 0) continue;
            struct flow *flow = malloc(sizeof *flow);
            *flow = (struct flow){input, -1, index / node_count, index % node_count};
            pthread_t thread;
            if (pthread_create(&thread, &attributes, serve_connection, flow)) return 1;
            pthread_detach(thread);
        }
    }
}
