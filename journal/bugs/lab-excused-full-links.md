# The lab excused healthy desks' losses just where the bus failed, and their freezes everywhere

Status: fixed

**How it showed.** Behind a link with 1.3 to 1.5 times the room, healthy desks lost millions of messages, and the lab said `PASSED`. Without `--stability`, so it did of a run
whose backlog grew to its end.

**Cause.** Any path over 0.65 full excused a loss, and such links are 0.67 to 0.77 full. No delay counted at all.

**Fix.** Only a path that the bare load does not fit is an excuse. On any other, a healthy desk that freezes for over 250 ms and what its path adds makes the run `LATE`, with
exit code 3. A backlog that grows shows as such a freeze. A run that was stopped says how far it got.

**Tests.** `a_healthy_desk_may_lose_only_on_an_overfull_path`, `a_healthy_desk_that_freezes_is_no_pass`.

**Attacked by someone else:** Some 300 simulated runs gave `LATE` for freezes from under 0.4 s up. None lost a message, so the rule on losses was not tried. What a path adds can be generous: `parting.toml`, with a deep queue, is `PASSED` with freezes of up to 877 ms.
