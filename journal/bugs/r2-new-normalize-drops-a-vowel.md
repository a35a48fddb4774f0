# `normalize` dropped a Hangul vowel

**Found by** an independent check of the language.

**How it showed.** `"\uac00\u11a7".normalize()` was `"\uac00"`, so two names became one.

**Cause.** Final consonants are numbered from U+11A7, where 0 means none. QuickJS took that vowel itself for one.

**Fix.** `quickjs/unicode.patch` leaves it out of the range. A search of issues found no upstream fix.

**Cost.** Deployed code that makes a key of such a text now makes another.

**Test.** `only_a_final_consonant_joins_a_hangul_syllable`.
