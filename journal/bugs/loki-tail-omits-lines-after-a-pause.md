# A Loki tail omitted punctual lines after a pause

Status: fixed

A lead of an independent model tester. After its node was paused for 160 s, a tail sent 960 of 3,300 lines, with one `dropped_entries`.

**Cause.** If the missed entries are merged, the tail sends the lines that are newer than all that it has sent, and one line from the future
moved that bound. The limit of 2,000 lines also applied to the whole pause.

**Fix.** A line that is ahead of its epoch does not move the bound. The tail keeps a hash of up to 2,000 such lines, so as not to repeat them.
The limit is 2,000 lines for each missed half second, up to 20,000, if memory allows.

The first version counted a slow client's own time as missed, and held the backlog outside any account. With 60 such clients, an independent model tester took
a node of 1 GiB to 1,581 MiB. That time now earns no backlog, and a backlog stays reserved until it is sent.

**Test.** `TestTailSendsOrReportsEveryLine`.

Its cases of a slow client and of full memory were each seen failing without their rule.
