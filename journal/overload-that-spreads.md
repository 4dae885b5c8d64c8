# Overload that spreads

## The question

With 54 desks at the full rate on virtual machines, [publishers sent 58 GB of catch-up beside 25 GB of data](a-thousand-desks.md), and 52 desks lost messages.
Neither eight simulated worlds with stolen time nor real processes on one machine did that: catch-up stayed under a seventh of the data. So a few machines must answer this: **what raises the desks' speeds while their tunnels overflow?**
A dozen desks at the full rate should be enough, with each printing its controller's state at every step.
