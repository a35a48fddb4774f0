/* The two sorts of Node's engine, V8: Timsort for arrays, and a merge sort for typed arrays.

   The standard leaves the order open when a comparator is inconsistent, as `a > b ? -1 : 1` is
   for equal items, and programs rely on the order that they saw in Node. So these make the same
   comparisons as V8 does, in the same sequence and the same way round. None can be saved.

   Whatever the comparator says, the result is a permutation of the items. */

typedef void *SortItem;

#define SORT_GALLOP_MIN 7
/* Pending runs grow as the Fibonacci numbers do. */
#define SORT_RUNS_MAX 85

typedef struct {
    int (*compare)(const void *a, const void *b, void *opaque);
    void *opaque;
    SortItem *spare; /* as long as the items */
    ptrdiff_t gallop_after;
    int run_count;
    struct { SortItem *start; ptrdiff_t length; } runs[SORT_RUNS_MAX];
} Sorter;

static bool sort_less(Sorter *s, SortItem a, SortItem b)
{
    return s->compare(a, b, s->opaque) < 0;
}

static void sort_move(SortItem *to, const SortItem *from, ptrdiff_t count)
{
    memmove(to, from, count * sizeof(*to));
}

static bool sort_precedes(Sorter *s, SortItem item, SortItem key, bool key_is_later)
{
    return key_is_later ? !sort_less(s, key, item) : sort_less(s, item, key);
}

/* How many of a run's items go before `key`. The search widens from `hint`, and then halves. */
static ptrdiff_t sort_gallop(Sorter *s, SortItem key, bool key_is_later,
                             SortItem *run, ptrdiff_t length, ptrdiff_t hint)
{
    bool upwards = sort_precedes(s, run[hint], key, key_is_later);
    ptrdiff_t reach = upwards ? length - hint : hint + 1, near = 0, far = 1, low, high;

    while (far < reach &&
           sort_precedes(s, run[upwards ? hint + far : hint - far], key, key_is_later) == upwards) {
        near = far;
        far = 2 * far + 1;
    }
    if (far > reach)
        far = reach;
    low = (upwards ? hint + near : hint - far) + 1;
    high = upwards ? hint + far : hint - near;
    while (low < high) {
        ptrdiff_t middle = low + (high - low) / 2;
        if (sort_precedes(s, run[middle], key, key_is_later))
            low = middle + 1;
        else
            high = middle;
    }
    return high;
}

/* Merges two neighbours from the front. The first of `b` is known to go first, and the last of
   `a` to go last. */
static void sort_merge_forwards(Sorter *s, SortItem *to, ptrdiff_t a_left, ptrdiff_t b_left)
{
    SortItem *a = s->spare, *b = to + a_left;

#define TAKE(run, count, left_at_end) do {                                      \
        sort_move(to, run, count);                                              \
        to += count, run += count;                                              \
        if ((run##_left -= count) <= left_at_end) goto done;                    \
    } while (0)

    sort_move(a, to, a_left);
    TAKE(b, 1, 0);
    while (a_left > 1) {
        ptrdiff_t a_wins = 0, b_wins = 0;
        while (a_wins < s->gallop_after && b_wins < s->gallop_after) {
            if (sort_less(s, *b, *a)) {
                TAKE(b, 1, 0);
                b_wins++, a_wins = 0;
            } else {
                TAKE(a, 1, 1);
                a_wins++, b_wins = 0;
            }
        }
        s->gallop_after++;
        do {
            s->gallop_after -= s->gallop_after > 1;
            a_wins = sort_gallop(s, *b, true, a, a_left, 0);
            TAKE(a, a_wins, 1);
            TAKE(b, 1, 0);
            b_wins = sort_gallop(s, *a, false, b, b_left, 0);
            TAKE(b, b_wins, 0);
            TAKE(a, 1, 1);
        } while (a_wins >= SORT_GALLOP_MIN || b_wins >= SORT_GALLOP_MIN);
        s->gallop_after++;
    }
#undef TAKE
done:
    sort_move(to, b, b_left);
    sort_move(to + b_left, a, a_left);
}

/* The same from the back, for when `b` is the shorter. */
static void sort_merge_backwards(Sorter *s, SortItem *a, ptrdiff_t a_left, ptrdiff_t b_left)
{
    SortItem *b = s->spare;

#define TAKE(run, count, left_at_end) do {                                      \
        run##_left -= count;                                                    \
        sort_move(a + a_left + b_left, run + run##_left, count);                \
        if (run##_left <= left_at_end) goto done;                               \
    } while (0)

    sort_move(b, a + a_left, b_left);
    TAKE(a, 1, 0);
    while (b_left > 1) {
        ptrdiff_t a_wins = 0, b_wins = 0;
        while (a_wins < s->gallop_after && b_wins < s->gallop_after) {
            if (sort_less(s, b[b_left - 1], a[a_left - 1])) {
                TAKE(a, 1, 0);
                a_wins++, b_wins = 0;
            } else {
                TAKE(b, 1, 1);
                b_wins++, a_wins = 0;
            }
        }
        s->gallop_after++;
        do {
            s->gallop_after -= s->gallop_after > 1;
            a_wins = a_left - sort_gallop(s, b[b_left - 1], true, a, a_left, a_left - 1);
            TAKE(a, a_wins, 0);
            TAKE(b, 1, 1);
            b_wins = b_left - sort_gallop(s, a[a_left - 1], false, b, b_left, b_left - 1);
            TAKE(b, b_wins, 1);
            TAKE(a, 1, 0);
        } while (a_wins >= SORT_GALLOP_MIN || b_wins >= SORT_GALLOP_MIN);
        s->gallop_after++;
    }
#undef TAKE
done:
    sort_move(a + b_left, a, a_left);
    sort_move(a, b, b_left);
}

/* Merges the pending run `n` with the next. */
static void sort_merge_runs(Sorter *s, int n)
{
    SortItem *a = s->runs[n].start, *b = s->runs[n + 1].start;
    ptrdiff_t a_length = s->runs[n].length, b_length = s->runs[n + 1].length, in_place;

    s->runs[n].length += b_length;
    if (--s->run_count > n + 1)
        s->runs[n + 1] = s->runs[n + 2];
    in_place = sort_gallop(s, *b, true, a, a_length, 0);
    a += in_place, a_length -= in_place;
    if (a_length == 0)
        return;
    b_length = sort_gallop(s, a[a_length - 1], false, b, b_length, b_length - 1);
    if (b_length >= a_length)
        sort_merge_forwards(s, a, a_length, b_length);
    else if (b_length > 0)
        sort_merge_backwards(s, a, a_length, b_length);
}

static bool sort_is_unbalanced(Sorter *s, int n)
{
    return n >= 2 && s->runs[n - 2].length <= s->runs[n - 1].length + s->runs[n].length;
}

static void sort_collapse(Sorter *s, bool wholly)
{
    while (s->run_count > 1) {
        int n = s->run_count - 2;
        if (wholly || sort_is_unbalanced(s, n + 1) || sort_is_unbalanced(s, n))
            n -= n > 0 && s->runs[n - 1].length < s->runs[n + 1].length;
        else if (s->runs[n].length > s->runs[n + 1].length)
            break;
        sort_merge_runs(s, n);
    }
}

/* Puts a run at the start of `items` in order, and gives its length. */
static ptrdiff_t sort_make_run(Sorter *s, SortItem *items, ptrdiff_t count, ptrdiff_t length_min)
{
    ptrdiff_t length = 2, low, high;
    SortItem item;
    bool descends;

    if (count == 1)
        return 1;
    descends = sort_less(s, items[1], items[0]);
    while (length < count && sort_less(s, items[length], items[length - 1]) == descends)
        length++;
    for (low = 0, high = length - 1; descends && low < high; low++, high--)
        item = items[low], items[low] = items[high], items[high] = item;
    for (; length < length_min && length < count; length++) {
        item = items[length];
        for (low = 0, high = length; low < high;) {
            ptrdiff_t middle = low + (high - low) / 2;
            if (sort_less(s, item, items[middle]))
                high = middle;
            else
                low = middle + 1;
        }
        sort_move(items + low + 1, items + low, length - low);
        items[low] = item;
    }
    return length;
}

static void sort_as_array(Sorter *s, SortItem *items, ptrdiff_t count)
{
    ptrdiff_t length_min = count, remainder = 0, length;

    for (; length_min >= 64; length_min /= 2)
        remainder |= length_min & 1;
    length_min += remainder;
    s->gallop_after = SORT_GALLOP_MIN;
    s->run_count = 0;
    for (; count > 0; items += length, count -= length) {
        length = sort_make_run(s, items, count, length_min);
        s->runs[s->run_count].start = items;
        s->runs[s->run_count++].length = length;
        sort_collapse(s, false);
    }
    sort_collapse(s, true);
}

static void sort_as_typed_array(Sorter *s, SortItem *items, ptrdiff_t count)
{
    ptrdiff_t half = count / 2;
    SortItem *a = s->spare, *b = items + half, *end = items + count;

    if (count < 2)
        return;
    sort_as_typed_array(s, items, half);
    sort_as_typed_array(s, b, count - half);
    sort_move(a, items, half);
    while (items < b)
        *items++ = b == end || s->compare(*a, *b, s->opaque) <= 0 ? *a++ : *b++;
}
