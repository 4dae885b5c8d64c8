# Python and Java: what crosses the boundary

The aims: Python takes 500,000 msg/s in batches, and Java takes a full desk's load within 1.25 times Rust's CPU with no
allocation for a message.

Every figure is from one 32-core virtual machine, on kernel multicast in namespaces, **while other work kept its load
average between 28 and 110**. A quiet machine has not been measured. `make bench-bindings` runs one desk of `peak.toml`
(300 topics, 411,000 msg/s, 1% loss) in each language side by side, and counts each whole process's CPU. Two identical
Rust desks agreed within 1% in steady runs, but differed by 17% and more when desks had been behind.

## Java: one copy of a batch, and a message that can be lent

A poll writes its events into one run of bytes, which is copied into a Java array. Names cross once for each topic and
epoch, and afterwards as a slot number. Under `pollBorrowed` the handler sees one reused `Message`. The test
`nothingIsAllocatedForABorrowedMessage`
holds publishing and receiving together under one byte a message.

| Runs in which the Rust desk kept up | Rust, ns a message | Java | ratio |
|---|---|---|---|
| first version | 620, 669, 729 | 797, 810, 909 | 1.28, 1.21, 1.25 |
| the same at 1.3 times the rate | 810 | 1,007 | 1.24 |
| a record's head written at once, desks kept off the switches' CPUs | 838, 561 | 1,016, 677 | **1.21, 1.21** |
| the same, catching up from a stall (the second Rust desk: 1.17) | 787 | 822 | 1.04 |

The margin is thin, and the comparison is harsh: the handler does nothing, and the desk gets no unwanted packets. Of
3,340 profile samples in Java, against Rust's 2,844, about 210 were compiled Java, 100 the writing of records, 65 the
two copies, and 80 JNI and the JVM. Three quarters of the Rust desk's time is the kernel's.

Not built, and why:

- *A direct buffer*, written in place. It saves one of the two copies, so about 1% by that profile, and needs `unsafe`
  and a second path for a batch that does not fit.
- *Lending Rust's own memory.* A view kept too long could then crash the JVM. Now it can only show stale bytes.
- *The foreign-function API* is not in Java 17.

## Python: a native class for messages, dataclasses for notices

The first version (804e67c) made every event a frozen dataclass, filled from Rust. The guess was that 2 µs a message
left plenty of room. It did not: at 411,000 msg/s the desks used 0.8 to 1.0 cores and were often behind. bd47ece made
`Message` a native class, which is one allocation that the collector ignores, and limited a batch to 1,024 events.

| ns a message | dataclass | native class |
|---|---|---|
| loopback, full packets, no loss: best of 7, in two sittings | 898, 1,017 | 479, 611 |
| a desk at 411,000 msg/s, in batches | 1,821, 1,945, 3,323 | 1,634 (0.67 cores) |
| the same, by iterator | 1,913, 2,110, 2,141 | 1,686 |
| the same, asyncio batches | 2,565, 2,118, 2,198 | 2,137 |

The machine's speed drifted by up to 40% within a sitting, so the first row shows the direction better than the size.

| Offered, native class | Rust took | Python took, in batches | load average |
|---|---|---|---|
| 535,000 msg/s | all | 460,000, falling behind | 70 |
| 535,000 msg/s | all | 530,000 on 0.67 cores, ending 45,000 behind | 110 |
| 535,000 msg/s, after a stall | 587,000, catching up | 694,000 on 0.88 cores, catching up | 74 |
| 700,000 msg/s | all | 582,000, falling behind | 49 |

So Python passed the aim in three of these four runs, with no losses in any, and on a busy machine it is not safely
above it. Publishing costs 260 to 640 ns a call from Python, so there is no batch call for it.

Building events runs no Python code, and a poll adds them straight to the subscriber's queue. Otherwise Ctrl-C in the
middle of a batch would discard messages with no notice. For the same reason asyncio waits on the descriptor and then
polls without awaiting: a cancelled task is never holding events.

## The easy call must be safe

At first Java could only lend. A user kept `message.payload()` in a map, polled again, and read another topic's bytes.
Copying in `payload()` alone would have been half a cure, since a kept `Message` showed a later message too. So `poll`
and `run` now give messages that never change, and lending needs `pollBorrowed` and `borrowPayload()`. Python was
already safe, and has a test that says so.

| Real, 411,000 msg/s: ns a message (times Rust) | Rust | Rust again | Java | Java, borrowed | Python, batches |
|---|---|---|---|---|---|
| a draft of ages, load average 30 | 817 | 830 (1.02) | 1,061 (1.30) | 957 (1.17) | 1,470 (1.80) |
| a9aa16a, load average 39 | 668 | 673 (1.01) | 1,223 (1.83) | 799 (1.20) | 1,195 (1.79) |

That is `make bench-bindings BINDINGS_FLAGS="1 10 rust-again java java-borrowed python-batches"`. Only the borrowing
way meets the aim of 1.25. The safe way kept up in both runs; why its cost varied so much was not looked into. We take
that price for a default that cannot show a wrong signal.

A misspelt variable was the same kind of trap: `LINESIDE_KEYFILE` sent in clear. Every language loads its settings
through one function, which now refuses any `LINESIDE_*` name that it does not know. So no tool may use that prefix.

## An age is computed when it is asked for

The bindings copy a batch before the application sees any of it, so an age fixed at the poll would be too young for
all but the first message. Each message carries instead the moment of its publishing on this host's clock (`Moment`),
and asking for the age reads the clock. That is also right for a message that was kept, queued for another thread, or
pickled for another process of the host, and costs nothing to those who never ask. Java asks the library rather than
`System.nanoTime`, which stands still while a host sleeps.

## Events that can grow

- **Java.** `Event` is not sealed and `Cause` is not an enum, so the compiler insists on a `default`.
- **Python.** `Event` is `Message | Notice`, and causes are plain strings, so a type checker never finds a `match` complete.
- **C, fields.** `lineside_poll` is an inline function that passes `sizeof` the event, and the library fills just that
  much. The old symbol stays, with the old size, for programs that are already built.
- **C, kinds.** The first try gave new kinds to whatever was compiled again. Our own earlier test program then crashed,
  since it indexed a table by kind. A second poll function would have left the obvious one silently never saying
  `Behind`. So a program defines `LINESIDE_ALL_EVENTS`, and without that the new names do not compile. The cost is that
  a program which neither defines it nor names them is not told; it still has ages and the query.

## Runs that say nothing about the languages

In thirteen runs the *Rust* desk fell behind too, by up to 7.9 million messages, while using under 0.4 cores. Most
ended in loss notices. Their Java ratios ranged from 1.09 to 1.94. Publishers that were short of CPU seem to have sent
catch-up more slowly than the live feed, so a stall never healed. The benchmark now prints how far behind each desk
ends, so that such a run cannot pass for a result.

## Smaller choices

- **One Cargo workspace.** A second lock file would go stale whenever the library gained a dependency. The two native
  crates have no Rust tests, so `cargo test` never builds them.
- **Warnings go to standard error**, not to `logging` or a Java logger, because a publisher's thread must never wait
  for the interpreter lock or a collection.
- **Long waits are made of 20 ms ones**, so that another thread can subscribe, close or interrupt.
- **An epoch is a type of its own** in Java and Python, only so that it prints in hexadecimal as it does elsewhere.
- **One Debian package**, built with dpkg's own tools, which spares every new machine a build of `cargo-deb`. Lintian
  has two warnings, both because the library is not split into packages of its own.
