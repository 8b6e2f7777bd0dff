// Adds the 64-bit number of seconds in the file WALL_CLOCK_OFFSET to CLOCK_REALTIME, in the preloading process only.
// libfaketime cannot do this alone: with a real monotonic clock, Python's time.sleep fails with EINVAL under it.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *offset_seconds;

__attribute__((constructor)) static void map_offset(void) {
    int descriptor = open(getenv("WALL_CLOCK_OFFSET"), O_RDONLY);
    offset_seconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *result) {
    int status = syscall(SYS_clock_gettime, clock, result);
    if (status == 0 && clock == CLOCK_REALTIME && offset_seconds) result->tv_sec += *offset_seconds;
    return status;
}
