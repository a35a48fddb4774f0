# Overload

Admission used fixed counts. At saturation admitted work waited for seconds, and too much work on
one key shut out every other key at its worker. [The guide](../docs/operations/overload.md) says
how it behaves now.
