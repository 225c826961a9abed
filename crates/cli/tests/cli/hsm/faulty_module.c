/* A PKCS#11 module that passes every call to REAL_MODULE, and injects the fault that the file FAULT_PATH names:
 *   removed  C_Sign fails with CKR_DEVICE_REMOVED
 *   hang     C_Sign blocks until the file changes
 *   wrong    C_Sign corrupts every signature except those on the first digest, which is the probe
 *   NUMBER   C_Sign takes that many more microseconds
 *   login    C_Login blocks until the file changes
 *   full     every write fails during C_Login, as on a disk that fills up just then
 *   kill     the same, and the process is then killed
 *   exit     the module's exit handler crashes, as SoftHSM's can
 *   close    the same, and C_CloseSession never returns
 * Each C_Login appends one byte to FAULT_PATH.logins. */

#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

enum { FUNCTION_COUNT = 68, CLOSE_INDEX = 13, LOGIN_INDEX = 18, SIGN_INDEX = 43, DEVICE_REMOVED = 0x32, DIGEST_LENGTH = 32 };

typedef unsigned long ulong;
typedef struct {
    unsigned char version[2];
    void *functions[FUNCTION_COUNT];
} FunctionList;
typedef ulong (*Close)(ulong);
typedef ulong (*Login)(ulong, ulong, unsigned char *, ulong);
typedef ulong (*Sign)(ulong, unsigned char *, ulong, unsigned char *, ulong *);

static FunctionList *real_list, faulty_list;

static void read_fault(char fault[static 16]) {
    FILE *file = fopen(FAULT_PATH, "r");
    if (!file || !fgets(fault, 16, file)) fault[0] = 0;
    if (file) fclose(file);
}

__attribute__((destructor)) static void check_exit(void) {
    char fault[16];
    read_fault(fault);
    if (!strcmp(fault, "exit") || !strcmp(fault, "close")) abort();
}

static ulong close_session(ulong session) {
    char fault[16];
    read_fault(fault);
    while (!strcmp(fault, "close")) pause();
    return ((Close)real_list->functions[CLOSE_INDEX])(session);
}

static ulong log_in(ulong session, ulong user_type, unsigned char *pin, ulong pin_length) {
    FILE *file = fopen(FAULT_PATH ".logins", "a");
    fputc('.', file);
    fclose(file);
    char fault[16];
    for (read_fault(fault); !strcmp(fault, "login"); read_fault(fault)) usleep(10000);
    struct rlimit limit;
    getrlimit(RLIMIT_FSIZE, &limit);
    if (!strcmp(fault, "full") || !strcmp(fault, "kill")) setrlimit(RLIMIT_FSIZE, &(struct rlimit){0, limit.rlim_max});
    ulong result = ((Login)real_list->functions[LOGIN_INDEX])(session, user_type, pin, pin_length);
    if (!strcmp(fault, "kill")) raise(SIGKILL);
    setrlimit(RLIMIT_FSIZE, &limit);
    return result;
}

static ulong sign_digest(ulong session, unsigned char *digest, ulong length, unsigned char *signature, ulong *size) {
    static unsigned char probe[DIGEST_LENGTH];
    static int has_probe;
    ulong result = ((Sign)real_list->functions[SIGN_INDEX])(session, digest, length, signature, size);
    if (!signature) return result;
    if (!has_probe) memcpy(probe, digest, DIGEST_LENGTH);
    has_probe = 1;
    char fault[16];
    for (read_fault(fault); !strcmp(fault, "hang"); read_fault(fault)) usleep(10000);
    if (!strcmp(fault, "removed")) return DEVICE_REMOVED;
    if (!strcmp(fault, "wrong") && memcmp(probe, digest, DIGEST_LENGTH)) signature[40] ^= 1;
    if (atoi(fault)) usleep(atoi(fault));
    return result;
}

ulong C_GetFunctionList(FunctionList **list) {
    ulong (*get_real_list)(FunctionList **) = dlsym(dlopen(REAL_MODULE, RTLD_NOW), "C_GetFunctionList");
    ulong result = get_real_list(&real_list);
    faulty_list = *real_list;
    faulty_list.functions[CLOSE_INDEX] = close_session;
    faulty_list.functions[LOGIN_INDEX] = log_in;
    faulty_list.functions[SIGN_INDEX] = sign_digest;
    *list = &faulty_list;
    return result;
}
