// Preloaded into a server under test, to slow or hang its disk and to shift its clocks.
// The test changes the file that TAILWATCH_HARM names while the server runs. Harm.java has its layout.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

struct harm {
    int64_t sync_millis, hung, monotonic_nanos, wall_nanos;
};

static const struct harm none;
static const volatile struct harm *harm = &none;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("TAILWATCH_HARM");
    int file = path ? open(path, O_RDONLY) : -1;
    void *mapped = file < 0 ? MAP_FAILED : mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    harm = mapped;
    close(file);
}

static void await_disk(void) {
    while (harm->hung) usleep(5000);
}

// The server's own log is left alone, as if it went to another disk.
static void await_file(int file) {
    struct stat about;
    if (harm->hung && file > STDERR_FILENO && fstat(file, &about) == 0 && S_ISREG(about.st_mode)) await_disk();
}

static void await_sync(void) {
    for (int64_t waited = 0; waited < harm->sync_millis; waited += 5) usleep(5000);
    await_disk();
}

int fsync(int file) { REAL(fsync); await_sync(); return real(file); }
int fdatasync(int file) { REAL(fdatasync); await_sync(); return real(file); }
int unlink(const char *path) { REAL(unlink); await_disk(); return real(path); }
int ftruncate64(int file, off64_t size) { REAL(ftruncate64); await_disk(); return real(file, size); }

ssize_t write(int file, const void *bytes, size_t size) {
    REAL(write);
    await_file(file);
    return real(file, bytes, size);
}

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t at) {
    REAL(pwrite64);
    await_file(file);
    return real(file, bytes, size, at);
}

static struct timespec shifted(struct timespec time, int64_t nanos) {
    nanos += time.tv_sec * SECOND + time.tv_nsec;
    return (struct timespec) {nanos / SECOND, nanos % SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int failed = real(clock, time);
    if (!failed && clock == CLOCK_MONOTONIC) *time = shifted(*time, harm->monotonic_nanos);
    if (!failed && clock == CLOCK_REALTIME) *time = shifted(*time, harm->wall_nanos);
    return failed;
}

// The kernel knows nothing of the shift. Only a time on the wall clock is as large as a billion seconds.
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    REAL(pthread_cond_timedwait);
    struct timespec actual = shifted(*until, until->tv_sec < SECOND ? -harm->monotonic_nanos : -harm->wall_nanos);
    return real(condition, mutex, &actual);
}
