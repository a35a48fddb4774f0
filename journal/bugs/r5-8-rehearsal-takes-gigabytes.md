# One request made a rehearsal take gigabytes

**Found** by an independent check of the core.

**How it showed.** A workflow with a memo stored its caller's JSON. A list of 18,000 zeros, nested 120 deep in 59 KB, grew the worker by up to 1.7 GiB, and held other payments up for a second.

**Cause.** A comparison kept the whole path of every item as a text, outside the guest's limits. The parsed effects had no bound either, and a tree can take eighty times its text.

**Fix.** A place's description is cut at 300 bytes and ends with a digest. Equal places are kept as digests alone, and at most 4,096 replacements. A run's effects are parsed up to 65,536 parts, and a value past that is compared whole. Events are kept as text until then. A bundle with no packages is [no longer rehearsed](../module-state.md) at all.

**Not chosen.** To give up at the budget would have let a large argument hide a counter in a key's name.

**Cost.** A counter inside a value that is compared whole is missed if that value also has a random part. This holds for stored deployments too.

**Test.** `a_rehearsal_takes_little_memory_whatever_the_arguments`, which counts the bytes that its process allocates.
