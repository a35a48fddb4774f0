# Values were destroyed or merged on their way

## How it showed

An independent check of the clients overwrote a wallet with `{}` by passing a class with a private field. An import deleted keys whose deadlines were in seconds, and merged two names in bad UTF-16. Go merged two Latin-1 names in an embedded field. TypeScript and Python rounded a counter that was imported as `12345678901234567891.00`.

The same kinds were then found in `tx.put`, in a Go struct with only unexported fields, in Go's `MarshalText`, and in a Python dict with both `1` and `"1"`.

## Cause

Each library replaces or leaves out what it cannot carry, and our checks had gaps.

## Fix

- An instance with a private field, or one with members that would become `{}`, throws, in the client and in workflows. The client can tell a private field only from its class's source. Traces leave any such instance to the interpreter. A plain object costs two more reads of a prototype.
- A deadline before 2001 is a bad line, since no export has one. A later one that has passed must still load, and is counted apart.
- Reading stops where UTF-16 is malformed. The decoder has no strict mode, so a filter before it checks the pairs.
- The SDKs read a whole number beyond 2^53 exactly in any spelling. Refusing it at import would have left stored ones rounded, and kept their exports from loading.
- Go and Python refuse the rest.

## Test

`what_json_cannot_carry_is_an_error_as_a_value_and_as_a_result`, `an_instance_that_hides_its_state_is_refused_by_traces_too`, `a_bad_line_is_named_with_its_fault`, `utf_16_is_read_up_to_where_it_is_malformed`, and the SDKs' `arguments.test.js`, `test_json.py` and `arguments_test.go`.

**A second independent check** found both SDKs' guards too narrow. TypeScript took any `this.#name` for a field, so it refused a private getter and missed `other.#cents`. It now takes each private name that is used, and is not declared as a method, an accessor or static. Go skipped embedded fields that share a name in Go, though their tags differ, and now walks each embedded struct. Two with the same JSON name are still both left out, which is `encoding/json`'s own rule.
