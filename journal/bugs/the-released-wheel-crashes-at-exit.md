# The released wheel crashes at exit while a daemon thread waits

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** SIGSEGV at 60 exits of 60. Two of our own tests failed on that wheel, but `make test` built another.

**Cause.** Zig linked its own unwinder into the wheel. Python ends a daemon thread with `pthread_exit`, whose unwinder is libgcc's, and the two do not understand each other's state.

**Fix.** The wheel is linked against `libgcc_s.so.1`, which every manylinux system has. The tests now run on the wheel, jar and Debian package that `make dist` makes.

**Test.** `test_a_program_may_end_while_a_daemon_thread_waits`, and the two in `test_endings.py`.

**Cost.** `make test` needs release builds of the command and the three libraries.
