// Injects a fault into a process that preloads this library, at its MERIDEL_TEST_FAULT_NUMBER-th write to a file, or sync.

#include <errno.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_long call_count;

// Counts only the calls of the kind in MERIDEL_TEST_FAULT.
static int is_due(const char *fault) {
    return strcmp(fault, getenv("MERIDEL_TEST_FAULT")) == 0 && ++call_count >= atol(getenv("MERIDEL_TEST_FAULT_NUMBER"));
}

static ssize_t write_with_fault(long call, int descriptor, const void *bytes, size_t length, off_t offset) {
    struct stat status;
    if (descriptor > 2 && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
        if (is_due("kill-at-write")) raise(SIGKILL);
        if (is_due("full-disk")) return errno = ENOSPC, -1;
    }
    return syscall(call, descriptor, bytes, length, offset);
}

static int sync_with_fault(long call, int descriptor) {
    if (is_due("kill-at-sync")) raise(SIGKILL);
    if (is_due("failed-sync")) return errno = EIO, -1;
    return syscall(call, descriptor);
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    return write_with_fault(SYS_write, descriptor, bytes, length, 0);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off_t offset) {
    return write_with_fault(SYS_pwrite64, descriptor, bytes, length, offset);
}

int fsync(int descriptor) { return sync_with_fault(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_with_fault(SYS_fdatasync, descriptor); }
