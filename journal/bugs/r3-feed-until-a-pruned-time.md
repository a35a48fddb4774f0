# The feed gave nothing for a time that was no longer kept

**How it showed.** An independent check of the history ran `changes --until T` while T was kept, and got 13 transactions. Once T had been pruned, the same command printed nothing and exited with 0, which reads as "nothing happened". No release had this flag.

**The cause.** With no cursor and no `--since`, the feed began at the oldest cut that is kept, and ended at once since that was after T. Only a start was compared with what is kept.

**The fix.** An end before the oldest cut is refused with `cursor_expired`, as a history's is. The test is a row in the history's table of bad times.

**Beside it.** A history that began at the oldest cut looked the key up once for each page, before any base was good. A counter then had no values on that whole page. It is now looked up at the first cut that a base serves. A second independent check found the same, for entries and plain keys too.
