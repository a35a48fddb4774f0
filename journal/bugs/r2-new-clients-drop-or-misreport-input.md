# The clients dropped or misreported more of their input

**Found by** an independent check of the clients and the language.

**How it showed.** TypeScript left out an id in a fourth argument, so a retry paid twice, and missed a private field beside a comment, after a line break or in a `WeakMap`. Go left out embedded fields of one JSON name, and unexported ones beside an omitted one. Python acknowledged a dict's keys. None named the cause of a CA file in UTF-16, Go refused one with a byte order mark, and Python took a `revoked.pem` in UTF-16 with no mark for empty.

**Cause.** Each check covered only the forms that had been seen.

**Fix.** Each is refused with its cause, and byte order marks are skipped. TypeScript asks Node's parser whether a `#name` is code, by seeing if a stray `#` there breaks the class. Go works out each struct's fields as `encoding/json` does, once.

**Cost.** Go walks every call's arguments, and not only those whose JSON has `{}` or U+FFFD.

**Tests.** "options after the options are refused", "a private field is found however its class is written, and only in code", `TestFieldsThatJSONWouldLeaveOutAreAnError`, `TestACAFileMayHaveAByteOrderMark` and its like in the other clients, and `test_the_keys_of_a_dict_are_not_sent_as_ids`.
