// A preload library that gives one process a wall clock of its own. It reads two variables:
//   WALL_CLOCK_OFFSET_S     The process's wall clock is this far ahead of the machine's.
//   WALL_CLOCK_BACKSTEP_S   Each wait for a wall-clock time lasts this much longer, as if the clock
//                           had been set back just after the wait began.
// Every function forwards to the next definition, so a sanitizer still sees the call. libfaketime
// bypasses TSan's pthread_cond_timedwait; see journal/sanitizers.md.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>

// A condition variable does not expose its clock. No monotonic clock has reached this value.
static const time_t kMinWallClockSeconds = 1000000000;

static time_t offset_s;
static time_t backstep_s;
static int (*next_clock_gettime)(clockid_t, struct timespec*);
static int (*next_cond_clockwait)(pthread_cond_t*, pthread_mutex_t*, clockid_t,
                                  const struct timespec*);
static long (*next_syscall)(long, ...);

static time_t ReadSeconds(const char* variable) {
  const char* value = getenv(variable);
  return value != NULL ? atol(value) : 0;
}

// The constructors of other libraries can read the clock before this one has run.
__attribute__((constructor)) static void Initialize(void) {
  if (next_syscall != NULL) return;
  offset_s = ReadSeconds("WALL_CLOCK_OFFSET_S");
  backstep_s = ReadSeconds("WALL_CLOCK_BACKSTEP_S");
  next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  next_cond_clockwait = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  next_syscall = dlsym(RTLD_NEXT, "syscall");
}

static struct timespec ToMachineDeadline(struct timespec deadline) {
  time_t seconds;
  if (!__builtin_add_overflow(deadline.tv_sec, backstep_s - offset_s, &seconds)) {
    deadline.tv_sec = seconds > 0 ? seconds : 0;
  }
  return deadline;
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  Initialize();
  const int result = next_clock_gettime(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += offset_s;
  return result;
}

int gettimeofday(struct timeval* restrict result, void* restrict timezone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(result, &now);
  return 0;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}

// Forwards to pthread_cond_clockwait, because dlsym may return the obsolete symbol version of
// pthread_cond_timedwait.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const struct timespec* deadline) {
  Initialize();
  if (deadline->tv_sec < kMinWallClockSeconds) {
    return next_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, deadline);
  }
  const struct timespec machine_deadline = ToMachineDeadline(*deadline);
  return next_cond_clockwait(condition, mutex, CLOCK_REALTIME, &machine_deadline);
}

// Abseil, and therefore gRPC, waits on futexes through this function.
long syscall(long number, ...) {
  Initialize();
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int i = 0; i < 6; ++i) arguments[i] = va_arg(list, long);
  va_end(list);

  struct timespec machine_deadline;
  const bool is_wall_clock_wait = number == SYS_futex && (arguments[1] & FUTEX_CLOCK_REALTIME);
  if (is_wall_clock_wait && arguments[3] != 0) {
    machine_deadline = ToMachineDeadline(*(const struct timespec*)arguments[3]);
    arguments[3] = (long)&machine_deadline;
  }
  return next_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                      arguments[5]);
}
