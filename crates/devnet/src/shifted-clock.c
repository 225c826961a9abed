// Shifts the wall clock of a process that preloads this library.

#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long offset_s;

__attribute__((constructor)) static void read_offset(void) {
    offset_s = atol(getenv("MERIDEL_TEST_CLOCK_OFFSET_S"));
}

int clock_gettime(clockid_t clock, struct timespec *value) {
    int status = syscall(SYS_clock_gettime, clock, value);
    if (status == 0 && clock == CLOCK_REALTIME) value->tv_sec += offset_s;
    return status;
}
