# `top` calls a desk that loses 15% sound, if most publishers are quiet

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Beside one busy feed and two quiet ones, it was `ok`, with a loss of 1.0%.

**Cause.** A desk reports a guess of 1% for a path with no packets, and `top` took the median over all publishers.

**Fix.** Only publishers with 32 messages in their windows count, if there are any.

**Test.** `a_desk_is_judged_over_all_its_publishers_and_against_the_other_desks` has that case.

**Cost.** None. A quiet publisher's own figure is still the guess, as the documents now say.

**Attacked by someone else:** On real processes the first case is `lossy`. But if the desk takes only a quiet topic from each of two publishers that are busy on others, it is still `ok` at 15% loss: 3 runs of 3. After 91fafd5 it is `lossy` there too, in one run.

**Mended again.** A figure that could be such a guess, from 0.05 to 1%, no longer lowers the median, whoever it is reported to. The test now has that case.
