# Giving up a backlog

**The problem.** A desk that must fetch live data as well as its debt, and cannot fetch faster than the feed, stays a whole window behind for good. It loses messages all the while, and shows a picture that is 10 s old.
That happens when its reorder buffer is full on a narrow link, or when its core is too slow and it has left its lanes. After such an overload it needed over a window more to be current.

Order forbids delivering anything newer before the rest is named, and promise 3 forbade naming what is still in the window. So no fix keeps that promise whole.

## The options

| | What it costs |
|---|---|
| Never skip, as before | A screen stays a window behind for as long as the trouble lasts, and for over a window after |
| Skip once a forecast says that the debt will expire | A desk that is offered twice its capacity for 4 s would lose messages. Today it loses none. Not built |
| [Skip by an estimate of the link's room](bugs/a-hopeless-backlog-is-never-given-up.md), as in caf03c3 | Desks behind a deep queue skipped though they kept all their live data, and gained nothing |
| **Skip after a whole window of both losing at the edge and fetching live data** (chosen) | If the trouble ends just after the skip, up to a window of messages is lost that could have been saved |

The chosen rule needs no estimate. After a window, everything that the desk first lacked has expired, so further losses prove that the debt renews itself. The second condition leaves out the desks that caf03c3 skipped wrongly.
The checker can judge it too: it allows an early notice only with the cause `Overloaded`, and only after a whole window of notices at that desk.

A first draft used the cause `TooOld`. That raises no alert, since it is normally the application's own choice, so the skip has a cause of its own.

## Results

All are simulated.

- Four desks that hold a ninth of a window, behind a link with a quarter of a feed to spare, are current within 8 s of a cut. They never were before.
- A desk that can take 106,000 messages a second is offered 200,000 for five windows of 2 s. While it keeps giving up, it delivers 100,000 to 101,000 a second. From 2 s after the end, its p99.9 is 1.2 ms (two seeds).

The first draft delivered 28,000 a second with a deep socket. The lull after each skip lowered its speed, which passed for a reason to rejoin its lanes. It now stays off them, and resumes at the rate that it had.

**Not done.** An overload that has cost no message yet is not cut short, so its desk is not current within 2 s. At twice the desk's capacity, that is any overload of under three windows.
Members' feeds and topics of state are left out, because another member or a snapshot may bring what is missing. [A later entry](a-desk-that-is-behind.md) has runs on real processes.
