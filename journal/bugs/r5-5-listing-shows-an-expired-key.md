# A listing showed an expired key again

**Found by** an independent check of time, queues and layers.

**How it showed.** One store node was an hour slow, and another died. A hold that listings and exports had left out was back in both.

**Cause.** They went by the lower bound alone, and kept every key between the bounds.

**Fix.** Such a key makes a listing `unavailable`, and breaks an export off. The name of a snapshot that is read in shares carries the upper bound too, if the bounds had parted.

**Cost.** Those calls fail while clocks disagree, but only if they meet such a key.

**Tests.** `no_listing_or_export_shows_a_key_whose_deadline_is_between_the_bounds`.
