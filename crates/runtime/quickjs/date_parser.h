/* Reading a date as Node's engine, V8, does.

   The standard fixes one format, and leaves the rest to each engine. So text is read in that
   format for as long as it fits, and from there on by V8's rules. Local time is UTC. */

typedef enum {
    DATE_END, DATE_NUMBER, DATE_MARK, DATE_SPACE, DATE_OTHER,
    DATE_WORD, DATE_MONTH, DATE_HALF_DAY, DATE_ZONE, DATE_T,
} DateTokenKind;

typedef struct {
    DateTokenKind kind;
    int value, length;
} DateToken;

#define DATE_UNSET INT_MAX

typedef struct {
    JSString *text;
    uint32_t at;
    DateToken next;
    int day[3], day_count, named_month;
    int time[4], time_count, half_day; /* from hours to milliseconds */
    int zone_sign, zone_hours, zone_minutes;
    bool is_iso;
} DateParser;

static const struct { char name[4]; DateTokenKind kind; int value; } date_words[] = {
    {"jan", DATE_MONTH, 1}, {"feb", DATE_MONTH, 2}, {"mar", DATE_MONTH, 3}, {"apr", DATE_MONTH, 4},
    {"may", DATE_MONTH, 5}, {"jun", DATE_MONTH, 6}, {"jul", DATE_MONTH, 7}, {"aug", DATE_MONTH, 8},
    {"sep", DATE_MONTH, 9}, {"oct", DATE_MONTH, 10}, {"nov", DATE_MONTH, 11},
    {"dec", DATE_MONTH, 12}, {"am", DATE_HALF_DAY, 0}, {"pm", DATE_HALF_DAY, 12}, {"t", DATE_T, 0},
    {"z", DATE_ZONE, 0}, {"ut", DATE_ZONE, 0}, {"utc", DATE_ZONE, 0}, {"gmt", DATE_ZONE, 0},
    {"edt", DATE_ZONE, -4}, {"est", DATE_ZONE, -5}, {"cdt", DATE_ZONE, -5}, {"cst", DATE_ZONE, -6},
    {"mdt", DATE_ZONE, -6}, {"mst", DATE_ZONE, -7}, {"pdt", DATE_ZONE, -7}, {"pst", DATE_ZONE, -8},
};

static int date_char(DateParser *p)
{
    return p->at < p->text->len ? string_get(p->text, p->at) : 0;
}

static bool date_is_letter(int c)
{
    return c >= 'A' && (c == 0x2028 || c == 0x2029 || !lre_is_space(c));
}

static DateToken date_scan(DateParser *p)
{
    uint32_t start = p->at, i;
    int c = date_char(p), value = 0;

    if (c == 0)
        return (DateToken){ DATE_END };
    if (is_digit(c)) {
        for (; is_digit(c); p->at++, c = date_char(p))
            value = value < 100000000 ? 10 * value + c - '0' : value;
        return (DateToken){ DATE_NUMBER, value, p->at - start };
    }
    if (date_is_letter(c)) {
        char name[4] = "";
        for (; date_is_letter(c); p->at++, c = date_char(p)) {
            if (p->at - start < 3)
                name[p->at - start] = c < 128 ? c | 0x20 : '?';
        }
        for (i = 0; i < countof(date_words); i++) {
            if (!strcmp(name, date_words[i].name) &&
                (p->at - start <= 3 || date_words[i].kind == DATE_MONTH))
                return (DateToken){ date_words[i].kind, date_words[i].value, p->at - start };
        }
        return (DateToken){ DATE_WORD };
    }
    if (c == '(') {
        do {
            value += (c == '(') - (c == ')');
            p->at++;
        } while (value > 0 && (c = date_char(p)));
        return (DateToken){ DATE_OTHER };
    }
    p->at++;
    if (lre_is_space(c))
        return (DateToken){ DATE_SPACE };
    return (DateToken){ strchr(":-+.)", c) ? DATE_MARK : DATE_OTHER, c };
}

static DateToken date_take(DateParser *p)
{
    DateToken token = p->next;
    p->next = date_scan(p);
    return token;
}

static bool date_is_mark(DateToken token, int mark)
{
    return token.kind == DATE_MARK && token.value == mark;
}

static int date_sign(DateToken token)
{
    return date_is_mark(token, '+') - date_is_mark(token, '-');
}

static bool date_is_z(DateToken token)
{
    return token.kind == DATE_ZONE && token.length == 1;
}

static bool date_skip(DateParser *p, int mark)
{
    return date_is_mark(p->next, mark) && (date_take(p), true);
}

static bool date_take_field(DateParser *p, int length, int min, int max, int *fields, int *count)
{
    DateToken next = p->next;

    if (next.kind != DATE_NUMBER || next.length != length || next.value < min || next.value > max)
        return false;
    fields[(*count)++] = date_take(p).value;
    return true;
}

static bool date_take_fraction(DateParser *p)
{
    DateToken token = date_take(p);
    int length = min_int(token.length, 9);

    for (; length < 3; length++)
        token.value *= 10;
    for (; length > 3; length--)
        token.value /= 10;
    p->time[p->time_count] = token.value;
    p->time_count = countof(p->time);
    return token.kind == DATE_NUMBER;
}

/* What follows the T. */
static bool date_read_iso_time(DateParser *p)
{
    int zone[2], count = 0, most;

    if (!date_take_field(p, 2, 0, 24, p->time, &p->time_count) || !date_skip(p, ':'))
        return false;
    most = p->time[0] == 24 ? 0 : 59;
    if (!date_take_field(p, 2, 0, most, p->time, &p->time_count))
        return false;
    if (date_skip(p, ':')) {
        if (!date_take_field(p, 2, 0, most, p->time, &p->time_count))
            return false;
        if (date_skip(p, '.') && ((!most && p->next.value) || !date_take_fraction(p)))
            return false;
    }
    if (date_is_z(p->next)) {
        date_take(p);
    } else if (date_sign(p->next)) {
        p->zone_sign = date_sign(date_take(p));
        if (date_take_field(p, 4, 0, 2359, zone, &count))
            zone[1] = zone[0] % 100, zone[0] /= 100;
        else if (!date_take_field(p, 2, 0, 23, zone, &count) || !date_skip(p, ':') ||
                 !date_take_field(p, 2, 0, 59, zone, &count))
            return false;
        if (zone[1] > 59)
            return false;
        p->zone_hours = zone[0], p->zone_minutes = zone[1];
    }
    return p->next.kind == DATE_END;
}

/* Reads as much as is in the standard's format. Returns false if the text is no date. */
static bool date_read_iso(DateParser *p)
{
    int sign = date_sign(p->next);

    if (sign)
        date_take(p);
    if (!date_take_field(p, sign ? 6 : 4, 0, 999999, p->day, &p->day_count))
        return true;
    if (sign < 0 && (p->day[0] = -p->day[0]) == 0) {
        p->day_count = 0;
        return true;
    }
    if (date_skip(p, '-') &&
        (!date_take_field(p, 2, 1, 12, p->day, &p->day_count) ||
         (date_skip(p, '-') && !date_take_field(p, 2, 1, 31, p->day, &p->day_count))))
        return true;
    p->is_iso = p->next.kind == DATE_END || p->next.kind == DATE_T;
    return !p->is_iso || date_take(p).kind == DATE_END || date_read_iso_time(p);
}

static bool date_read_number(DateParser *p, int n)
{
    bool fits_time = p->time_count > 0 && p->time_count < 4 && n < (p->time_count < 3 ? 60 : 1000);

    if (date_skip(p, ':')) {
        bool is_doubled = date_skip(p, ':');
        if (p->time_count >= (is_doubled ? 1 : 4))
            return false;
        p->time[p->time_count++] = n;
        if (is_doubled)
            p->time_count++;
        else
            date_skip(p, '.');
    } else if (date_skip(p, '.') && fits_time) {
        p->time[p->time_count++] = n;
        return p->time_count < 4 ? date_take_fraction(p) : date_take(p).kind == DATE_NUMBER;
    } else if (p->zone_minutes == DATE_UNSET && p->zone_sign && n < 60) {
        p->zone_minutes = n;
    } else if (fits_time) {
        p->time[p->time_count] = n;
        p->time_count = countof(p->time);
        return p->next.kind == DATE_END || p->next.kind == DATE_SPACE ||
               date_is_z(p->next) || date_sign(p->next);
    } else {
        if (p->day_count == countof(p->day))
            return false;
        p->day[p->day_count++] = n;
        /* V8 would drop the offset of "Jan 5 2024-0500" in silence */
        if (date_skip(p, '-') && p->named_month && p->day_count == 2)
            return p->next.kind != DATE_NUMBER;
    }
    return true;
}

static bool date_read_offset(DateParser *p, int sign)
{
    DateToken number = p->next.kind == DATE_NUMBER ? date_take(p) : (DateToken){ DATE_NUMBER };

    p->zone_sign = sign;
    p->zone_hours = number.value;
    p->zone_minutes = 0;
    if (date_is_mark(p->next, ':'))
        p->zone_minutes = DATE_UNSET;
    else if (number.length == 3 || number.length == 4)
        p->zone_hours /= 100, p->zone_minutes = number.value % 100;
    else if (number.length != 1 && number.length != 2)
        return false;
    return true;
}

static bool date_read_rest(DateParser *p)
{
    bool has_number = p->day_count > 0;

    while (p->next.kind != DATE_END) {
        DateToken token = date_take(p);
        bool is_utc = p->zone_sign && !p->zone_hours && !p->zone_minutes;

        if (token.kind == DATE_NUMBER) {
            has_number = true;
            if (!date_read_number(p, token.value))
                return false;
        } else if (token.kind == DATE_HALF_DAY && p->time_count) {
            p->half_day = token.value;
        } else if (token.kind == DATE_MONTH) {
            p->named_month = token.value;
            date_skip(p, '-');
        } else if (token.kind == DATE_ZONE && has_number) {
            p->zone_sign = token.value < 0 ? -1 : 1;
            p->zone_hours = abs(token.value);
            p->zone_minutes = 0;
        } else if (token.kind >= DATE_WORD) {
            if (has_number || p->next.kind == DATE_NUMBER)
                return false;
        } else if (date_sign(token) && (is_utc || p->time_count)) {
            if (!date_read_offset(p, date_sign(token)))
                return false;
        } else if (has_number && (date_sign(token) || date_is_mark(token, ')'))) {
            return false;
        }
    }
    return true;
}

/* Milliseconds since 1970, or NaN. */
static double date_parse(JSString *text)
{
    DateParser p = { .text = text, .day = {1, 1, 1}, .half_day = DATE_UNSET };
    int *time = p.time, year, month, day;
    bool year_is_first;
    double days, minutes, ms;

    date_take(&p);
    if (!date_read_iso(&p) || !date_read_rest(&p) || !p.day_count)
        return NAN;
    year_is_first = p.is_iso || p.day[0] < 1 || p.day[0] > 31;
    if (p.named_month)
        year = p.day[!year_is_first], month = p.named_month, day = p.day[year_is_first];
    else if (year_is_first)
        year = p.day[0], month = p.day[1], day = p.day[2];
    else
        month = p.day[0], day = p.day[1], year = p.day[2];
    if (!p.is_iso && year >= 0 && year < 100)
        year += year < 50 ? 2000 : 1900;
    if (p.half_day != DATE_UNSET) {
        if (time[0] > 12)
            return NAN;
        time[0] = time[0] % 12 + p.half_day;
    }
    if (month < 1 || month > 12 || day < 1 || day > 31 || time[1] > 59 || time[2] > 59 ||
        time[3] > 999 || time[0] > (time[1] || time[2] || time[3] ? 23 : 24))
        return NAN;
    days = days_from_year(year) + day - 1;
    while (--month > 0)
        days += month_days[month - 1] + (month == 2) * (days_in_year(year) - 365);
    minutes = 60.0 * p.zone_hours + (p.zone_minutes == DATE_UNSET ? 0 : p.zone_minutes);
    minutes = (24 * days + time[0]) * 60 + time[1] - p.zone_sign * minutes;
    ms = (minutes * 60 + time[2]) * 1000 + time[3];
    return fabs(ms) <= 8.64e15 ? ms : NAN;
}
