# A range over HTTP read its options otherwise than a workflow's

**Found** by an independent check of the layers. `"limit": 2.0`, as Python writes a float, was refused over HTTP alone. Of a repeated bound, HTTP took the first and a workflow the last.

**Cause.** Both go through `Range::parse`, but a workflow's options have been through JavaScript first. The parser wanted an integer's spelling, and looked each bound up a second time in the text.

**Fix.** The options are parsed once, into the text of each last member. A limit is any whole number in range. It costs nothing.

**Test.** `options_mean_what_they_would_once_javascript_had_parsed_them`.
