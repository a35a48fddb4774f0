// A stored deployment may have sorted a frozen array, which QuickJS's own sort allowed if it moved
// nothing. Node's may move equal items, and then throws.

if (isLenient) {
  const { sort } = Array.prototype;
  replace(Array.prototype, "sort", function (compare) {
    return isLenient && Object.isFrozen(this) ? this : sort.call(this, compare);
  });
}
