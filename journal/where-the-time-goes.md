# Where the time goes

**The questions**, which one machine cannot answer, since a crowd there shares its cores and has no network.

1. With default settings, do 300 workers on 2 billion keys now hold 400,000 settles a second through the loss and return of a zone?
2. In each phase, how far are we from the hardware's limit, and is the rest computing, sending, disk or waiting?
3. What gives way first when the load is pushed?

A rehearsal at a tenth comes first, to prove the scripts.
