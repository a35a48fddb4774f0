/* Foreseeing where a workflow's own code could change what its module had when it loaded.

   This follows bytecode from the workflow, down every branch, on the loaded heap. It knows which
   loaded object a value may be, and nothing else. It runs nothing, and writes nothing to the heap,
   so the host calls it between two calls of the guest. No limit of the guest's applies there, so it
   has budgets of its own. It need not find everything, since each run is checked too. */

#include <setjmp.h>

enum {
    FORESEEN_DEPTH_MAX = 24,
    FORESEEN_CALLS_MAX = 4096,
    FORESEEN_ARGS_MAX = 6,
    FORESEEN_ITEMS_MAX = 64,
    FORESEEN_MEMBERS_MAX = 16,
    /* how many objects and variables are searched for own functions that a package holds */
    FORESEEN_HELD_MAX = 1 << 16,
    FORESEEN_STEPS_MAX = 1 << 23,
    FORESEEN_BYTES_MAX = 64 << 20,
};

typedef struct Place Place;
typedef struct Made Made;

/* What a value may be. All zeros is a value of which nothing is known. */
typedef struct {
    JSObject *loaded;           /* it may be this object */
    Made *made;                 /* or a new one */
    JSFunctionBytecode *code;   /* or a new closure */
    Place **captured;
    JSAtom member;              /* the name that it was read by */
    bool is_name;               /* it is `member` itself, as a text or a symbol */
    bool is_any_item;           /* it is any item of `loaded` */
} Guess;

static const Guess UNKNOWN;

/* A variable. It has a cell if the module had it when it loaded. */
struct Place { Guess guess; JSVarRef *cell; };

/* All the objects that one instruction makes. `copied` is a loaded one whose members they took. */
struct Made { JSObject *proto, *copied; Guess item, members[FORESEEN_MEMBERS_MAX]; };

typedef struct { Guess function, this, args[FORESEEN_ARGS_MAX], result; } ForeseenCall;

/* What is known at one instruction. */
typedef struct { Guess *stack; int size; Place **captured; Made *made[2]; } Site;

typedef void ChangeListener(void *listener, void *thing, const char *file, int line, int column);

typedef struct {
    JSContext *ctx;
    ChangeListener *report;
    void *listener;
    jmp_buf give_up;
    int64_t steps_left, bytes_left;
    void **blocks;              /* all that is allocated, each linked to the one before */
    ForeseenCall *calls;
    int call_count, depth;
    /* a hash set of what packages hold, and then the same things in the order that they were met */
    void **held;
    int held_count, held_searched;
    /* the instruction that is being followed */
    JSFunctionBytecode *code;
    int pos;
    Made **site;
    bool has_learned;
} Seer;

static void spend(Seer *s, int64_t steps)
{
    if ((s->steps_left -= steps) < 0)
        longjmp(s->give_up, 1);
}

static void *seer_alloc(Seer *s, size_t bytes)
{
    spend(s, 1 + bytes / 256);
    void **block = (s->bytes_left -= 32 + bytes) < 0 ? NULL : (calloc)(1, 16 + bytes);
    if (!block)
        longjmp(s->give_up, 1);
    *block = s->blocks;
    s->blocks = block;
    return block + 2;
}

/* Guesses */

static Guess guess_of(JSValueConst v)
{
    return (Guess){ .loaded = JS_IsObject(v) ? JS_VALUE_GET_OBJ(v) : NULL };
}

static bool is_same_guess(Guess a, Guess b)
{
    return a.loaded == b.loaded && a.made == b.made && a.captured == b.captured && a.is_any_item == b.is_any_item;
}

/* The first thing that is known is kept, unless a loaded object comes after a new one. */
static bool merge_guess(Guess *into, Guess it)
{
    into->is_name &= it.is_name && it.member == into->member;
    if (into->loaded || !(it.loaded || (!into->made && !into->code && (it.made || it.code))))
        return false;
    *into = it;
    return true;
}

/* The objects among the first values in `p`, up to `most`. */
static int loaded_items(Seer *s, JSObject *p, JSObject **items, int most)
{
    struct list_head *el;
    int count = 0, seen = 0;

#define HAS_ROOM (count < most && seen++ < 16 * FORESEEN_ITEMS_MAX)
#define ITEM(v) if (JS_IsObject(v)) items[count++] = JS_VALUE_GET_OBJ(v)
    if (p->class_id == JS_CLASS_ARRAY && p->fast_array) {
        for (uint32_t i = 0; i < p->u.array.count && HAS_ROOM; i++)
            ITEM(p->u.array.u.values[i]);
    } else if (p->class_id == JS_CLASS_MAP || p->class_id == JS_CLASS_SET) {
        for (el = p->u.map_state->records.next; el != &p->u.map_state->records && HAS_ROOM; el = el->next) {
            JSMapRecord *it = list_entry(el, JSMapRecord, link);
            if (!it->empty)
                ITEM(p->class_id == JS_CLASS_MAP ? it->value : it->key);
        }
    } else {
        for (int i = 0; i < p->shape->prop_count && HAS_ROOM; i++) {
            if (get_shape_prop(p->shape)[i].atom && !(get_shape_prop(p->shape)[i].flags & JS_PROP_TMASK))
                ITEM(p->prop[i].u.value);
        }
    }
#undef ITEM
#undef HAS_ROOM
    spend(s, seen / 16);
    return count;
}

static JSObject *one_loaded(Seer *s, Guess it)
{
    JSObject *item = NULL;
    if (!it.is_any_item)
        return it.loaded;
    loaded_items(s, it.loaded, &item, 1);
    return item;
}

static Guess any_item(Seer *s, Guess of)
{
    Guess it = { .loaded = of.made ? of.made->copied : one_loaded(s, of), .is_any_item = true };
    return it.loaded && one_loaded(s, it) ? it : of.made ? of.made->item : UNKNOWN;
}

static Guess prototype_of(Seer *s, Guess of)
{
    JSObject *p = one_loaded(s, of);
    return (Guess){ .loaded = p ? p->shape->proto : NULL };
}

/* The new object of this site, which may have `item` in it. */
static Guess make(Seer *s, Made **site, Guess item)
{
    if (!*site)
        *site = seer_alloc(s, sizeof(Made));
    s->has_learned |= merge_guess(&(*site)->item, item);
    return (Guess){ .made = *site };
}

static void copy_members(Seer *s, Guess to, Guess from)
{
    if (to.made && !to.made->copied)
        to.made->copied = from.made ? from.made->copied : one_loaded(s, from);
}

static void foresee_change(Seer *s, void *thing)
{
    Name file;
    int column = 0;

    if (!thing || !s->code || (as_object(thing) && as_object(thing)->class_id == JS_CLASS_REGEXP))
        return;
    spend(s, 16 + s->pos / 16);
    int line = find_line_num(s->ctx, s->code, s->pos, &column);
    s->report(s->listener, thing, atom_text(s->ctx->rt, s->code->filename, &file), line, column);
}

/* Items may have different holders, so each is reported. */
static void foresee_change_of(Seer *s, Guess it)
{
    JSObject *items[FORESEEN_ITEMS_MAX] = { it.loaded };
    int count = it.is_any_item ? loaded_items(s, it.loaded, items, countof(items)) : 1;

    for (int i = 0; i < count; i++) {
        if (i == 0 || items[i]->holder != items[i - 1]->holder)
            foresee_change(s, items[i]);
    }
}

static Guess foresee_call(Seer *s, Guess function, Guess this, const Guess *args, int count);

/* Packages. Their code is not followed, but it may call any own function that it can reach. */

static _Thread_local Seer *searcher;

static void note_held(JSRuntime *rt, JSGCObjectHeader *it)
{
    Seer *s = searcher;
    size_t slots = 2 * FORESEEN_HELD_MAX, slot = (uintptr_t)it * 0x9e3779b97f4a7c15 >> 40;

    spend(s, 1);
    if (s->held_count == FORESEEN_HELD_MAX || !(as_object(it) || as_cell(it)))
        return;
    while (s->held[slot %= slots] && s->held[slot] != it)
        slot++;
    if (!s->held[slot])
        s->held[slot] = s->held[slots + s->held_count++] = it;
}

static void foresee_held(Seer *s, JSObject *p)
{
    JSRuntime *rt = s->ctx->rt;

    if (!p)
        return;
    if (!s->held)
        s->held = seer_alloc(s, 3 * FORESEEN_HELD_MAX * sizeof(void *));
    searcher = s;
    note_held(rt, &p->header);
    while (s->held_searched < s->held_count) {
        JSGCObjectHeader *it = s->held[2 * FORESEEN_HELD_MAX + s->held_searched++];
        JSValue value = as_cell(it) ? *as_cell(it)->pvalue : JS_MKPTR(JS_TAG_OBJECT, it);
        JSFunctionBytecode *b = JS_GetFunctionBytecode(value);
        if (as_cell(it))
            JS_MarkValue(rt, value, note_held);
        else if (b && author_of(rt, b->filename) == AUTHOR_OWN)
            foresee_call(s, guess_of(value), UNKNOWN, NULL, 0);
        else if (b ? author_of_code(rt, b) == AUTHOR_PACKAGE : it != JS_VALUE_GET_PTR(s->ctx->global_obj))
            mark_children(rt, it, note_held);
    }
}

/* Members */

/* Reads a member of `object`, or assigns one. An accessor gets `this`. */
static Guess foresee_member_for(Seer *s, Guess this, Guess object, JSAtom name, const Guess *assigned)
{
    Made *made = object.made;
    JSProperty *pr;
    Guess it = UNKNOWN;

    for (JSObject *p = !made ? one_loaded(s, object) : made->proto ? made->proto : made->copied; p; p = p->shape->proto) {
        spend(s, 1);
        if (p->class_id == JS_CLASS_PROXY)
            foresee_held(s, p);
        JSShapeProperty *prs = find_own_property(&pr, p, name);
        if (!prs)
            continue;
        int kind = prs->flags & JS_PROP_TMASK;
        if (kind == JS_PROP_GETSET) {
            JSObject *accessor = assigned ? pr->u.getset.setter : pr->u.getset.getter;
            return foresee_call(s, (Guess){ .loaded = accessor }, this, assigned, assigned != NULL);
        }
        it = guess_of(kind == JS_PROP_VARREF ? *pr->u.var_ref->pvalue : kind ? JS_UNDEFINED : pr->u.value);
        break;
    }
    for (int i = 0; made && i < FORESEEN_MEMBERS_MAX; i++) {
        Guess *own = &made->members[i];
        if (own->member != name && (own->member || !assigned))
            continue;
        s->has_learned |= assigned && merge_guess(own, *assigned);
        own->member = name;
        return *own;
    }
    if (assigned)
        foresee_change_of(s, object);
    it.member = name;
    return it;
}

static Guess foresee_member(Seer *s, Guess object, JSAtom name, const Guess *assigned)
{
    return foresee_member_for(s, object, object, name, assigned);
}

/* The value of a plain member that has this name, if it is an object. */
static JSObject *loaded_member(Seer *s, JSObject *p, const char *name)
{
    Name text;

    for (; p; p = p->shape->proto) {
        spend(s, 1 + p->shape->prop_count);
        for (int i = 0; i < p->shape->prop_count; i++) {
            JSShapeProperty *prs = &get_shape_prop(p->shape)[i];
            if (!(prs->flags & JS_PROP_TMASK) && !strcmp(atom_text(s->ctx->rt, prs->atom, &text), name))
                return guess_of(p->prop[i].u.value).loaded;
        }
    }
    return NULL;
}

/* Built-ins, which are known by their names */

/* Each word in `list` has a space on both sides. */
static bool is_among(const char *name, const char *list)
{
    char word[sizeof(Name) + 2];
    snprintf(word, sizeof(word), " %s ", name);
    return strstr(list, word);
}

static bool is_collection(int class)
{
    return class == JS_CLASS_ARRAY || is_typed_array(class) || (class >= JS_CLASS_MAP && class <= JS_CLASS_WEAKSET);
}

static bool is_iterator(int class)
{
    return class == JS_CLASS_GENERATOR || (class >= JS_CLASS_ITERATOR_CONCAT && class <= JS_CLASS_REGEXP_STRING_ITERATOR);
}

static bool changes_its_object(int class, const char *method)
{
    if (is_collection(class))
        return is_among(method, " push pop shift unshift splice sort reverse fill copyWithin set add delete clear getOrInsert getOrInsertComputed ");
    if (class == JS_CLASS_DATE || class == JS_CLASS_DATAVIEW)
        return !strncmp(method, "set", 3);
    return is_iterator(class) && !strcmp(method, "next");
}

/* Whether `p` is a global, as `Object` is. */
static bool is_global(Seer *s, JSObject *p)
{
    JSObject *all[4 * FORESEEN_ITEMS_MAX];
    int count = p ? loaded_items(s, JS_VALUE_GET_OBJ(s->ctx->global_obj), all, countof(all)) : 0;

    while (count > 0 && all[count - 1] != p)
        count--;
    return count > 0;
}

/* A call of a function that is not followed. It may call what it is given. */
static Guess foresee_foreign_call(Seer *s, const char *name, Guess this, const Guess *args, int count)
{
    JSObject *p = one_loaded(s, this);
    int class = p ? p->class_id : 0;
    Guess item = is_collection(class) || this.made ? any_item(s, this) : UNKNOWN, mapped = UNKNOWN;
    Made **site = s->site;

    spend(s, 16);
    if ((this.code || class == JS_CLASS_BYTECODE_FUNCTION) && is_among(name, " call apply bind ") && count > 0) {
        Guess spread = count > 1 ? any_item(s, args[1]) : UNKNOWN;
        return name[0] == 'a' ? foresee_call(s, this, args[0], &spread, 1)
                              : foresee_call(s, this, args[0], args + 1, count - 1);
    }
    if (changes_its_object(class, name))
        foresee_change(s, p);
    if (count > 0 && is_among(name, " assign defineProperty defineProperties set deleteProperty getRandomValues ") &&
        !is_collection(class) && is_global(s, p)) {
        foresee_change_of(s, args[0]);
        for (int i = 1; i < count && name[0] == 'a'; i++)
            copy_members(s, args[0], args[i]);
        return args[0];
    }
    if (site && count == 1 && is_among(name, " values from entries ") && is_global(s, p))
        return make(s, site, name[0] == 'e' ? make(s, site + 1, any_item(s, args[0])) : any_item(s, args[0]));
    if (site && count == 0 && !strcmp(name, "entries"))
        return make(s, site, make(s, site + 1, item));
    if (this.made && count > 0 && is_among(name, " push unshift add set "))
        make(s, &this.made, args[count - 1]);
    bool is_reducing = is_among(name, " reduce reduceRight ");
    for (int i = 0; i < count; i++) {
        if (is_reducing)
            foresee_call(s, args[i], UNKNOWN, (Guess[]){ args[count - 1], item }, 2);
        else
            mapped = foresee_call(s, args[i], UNKNOWN, &item, 1);
    }
    if (site && is_among(name, " filter slice concat values sort reverse toSorted toReversed map "))
        return make(s, site, name[0] == 'm' ? mapped : item);
    return is_among(name, " get at find findLast pop shift ") ? item : UNKNOWN;
}

/* Calls */

static JSFunctionBytecode *code_of(Seer *s, Guess function)
{
    JSObject *p = one_loaded(s, function);
    return p ? JS_GetFunctionBytecode(JS_MKPTR(JS_TAG_OBJECT, p)) : function.code;
}

/* A call that an instruction makes, of whatever function. */
static Guess foresee_any_call(Seer *s, Guess function, Guess this, const Guess *args, int count)
{
    JSFunctionBytecode *b = code_of(s, function);
    JSObject *p = one_loaded(s, function);
    Made **site = s->site;
    Name name = "?";

    Guess result = foresee_call(s, function, this, args, count);
    if ((b && author_of(s->ctx->rt, b->filename) == AUTHOR_OWN) || (p && p->class_id == JS_CLASS_BOUND_FUNCTION))
        return result;
    if (function.member)
        atom_text(s->ctx->rt, function.member, &name);
    s->site = site;
    return foresee_foreign_call(s, name, this, args, count);
}

/* Items may have different methods, as the services in a registry do. */
static Guess foresee_method_call(Seer *s, Guess method, Guess this, const Guess *args, int count)
{
    JSObject *items[FORESEEN_ITEMS_MAX];
    int all = this.is_any_item && method.member ? loaded_items(s, this.loaded, items, countof(items)) : 0;
    Guess result = foresee_any_call(s, method, this, args, count), last = method;

    for (int i = 1; i < all; i++) {
        Guess item = { .loaded = items[i] }, its = foresee_member(s, item, method.member, NULL);
        if (its.loaded != last.loaded || items[i]->class_id != items[i - 1]->class_id || items[i]->holder != items[i - 1]->holder)
            merge_guess(&result, foresee_any_call(s, its, item, args, count));
        last = its;
    }
    return result;
}

static Guess foresee_bound_call(Seer *s, JSBoundFunction *bound, const Guess *args, int count)
{
    Guess function = guess_of(bound->func_obj), all[FORESEEN_ARGS_MAX];
    JSProperty *pr;
    int total = min_int(bound->argc + count, FORESEEN_ARGS_MAX);

    for (int i = 0; i < total; i++)
        all[i] = i < bound->argc ? guess_of(bound->argv[i]) : args[i - bound->argc];
    /* a built-in's name is an atom */
    JSShapeProperty *prs = find_own_property(&pr, function.loaded, JS_ATOM_name);
    if (prs && !(prs->flags & JS_PROP_TMASK) && JS_VALUE_GET_TAG(pr->u.value) == JS_TAG_STRING &&
        JS_VALUE_GET_STRING(pr->u.value)->atom_type)
        function.member = js_get_atom_index(s->ctx->rt, JS_VALUE_GET_STRING(pr->u.value));
    return foresee_any_call(s, function, guess_of(bound->this_val), all, total);
}

static Place **captured_by(Seer *s, JSObject *function)
{
    int count = function->u.func.function_bytecode->closure_var_count;
    Place **captured = seer_alloc(s, count * (sizeof(Place *) + sizeof(Place)));

    for (int i = 0; i < count; i++) {
        JSVarRef *cell = function->u.func.var_refs[i];
        JSValue value = cell ? *cell->pvalue : JS_UNDEFINED;
        captured[i] = (Place *)(captured + count) + i;
        *captured[i] = (Place){ guess_of(value), cell };
        if (JS_IsSymbol(value)) /* such as the name of a private field */
            captured[i]->guess = (Guess){ .member = js_get_atom_index(s->ctx->rt, JS_VALUE_GET_PTR(value)), .is_name = true };
    }
    return captured;
}

static Guess foresee_body(Seer *s, JSFunctionBytecode *b, Place **captured, const ForeseenCall *call);

/* Each function is followed once for the same guesses. */
static Guess foresee_own_call(Seer *s, Guess function, Guess this, const Guess *args, int count)
{
    ForeseenCall call = { function, this };

    for (int i = 0; i < min_int(count, FORESEEN_ARGS_MAX); i++)
        call.args[i] = args[i], call.args[i].is_name = false;
    spend(s, s->call_count / 16);
    for (ForeseenCall *it = s->calls; it < s->calls + s->call_count; it++) {
        bool is_same = is_same_guess(it->function, function) && is_same_guess(it->this, this);
        for (int i = 0; is_same && i < FORESEEN_ARGS_MAX; i++)
            is_same = is_same_guess(it->args[i], call.args[i]);
        if (is_same)
            return it->result;
    }
    if (s->call_count == FORESEEN_CALLS_MAX)
        return UNKNOWN;
    ForeseenCall *kept = &s->calls[s->call_count++];
    *kept = call;
    Place **captured = function.loaded ? captured_by(s, function.loaded) : function.captured;
    return kept->result = foresee_body(s, code_of(s, function), captured, kept);
}

/* Follows the own code that a call of `function` may run. */
static Guess foresee_call(Seer *s, Guess function, Guess this, const Guess *args, int count)
{
    JSFunctionBytecode *b = code_of(s, function), *caller = s->code;
    JSObject *items[FORESEEN_ITEMS_MAX];
    Made **site = s->site;
    Guess result = UNKNOWN;
    int pos = s->pos;

    spend(s, 1);
    if (s->depth == FORESEEN_DEPTH_MAX)
        return result;
    s->depth++;
    Author author = author_of_code(s->ctx->rt, b);
    if (function.is_any_item) {
        for (int i = 0, all = loaded_items(s, function.loaded, items, countof(items)); i < all; i++)
            merge_guess(&result, foresee_call(s, (Guess){ .loaded = items[i] }, this, args, count));
    } else if (function.loaded && function.loaded->class_id == JS_CLASS_BOUND_FUNCTION) {
        result = foresee_bound_call(s, function.loaded->u.bound_function, args, count);
    } else if (author == AUTHOR_OWN) {
        result = foresee_own_call(s, function, this, args, count);
    } else if (author == AUTHOR_PACKAGE) {
        foresee_held(s, function.loaded);
        foresee_held(s, one_loaded(s, this));
        for (int i = 0; i < count; i++)
            foresee_held(s, one_loaded(s, args[i]));
    }
    s->depth--, s->code = caller, s->pos = pos, s->site = site;
    return result;
}

/* Instructions */

/* How an instruction that only moves values leaves those that it takes. */
static const char *const movements[OP_COUNT] = {
    [OP_nip] = "1", [OP_nip1] = "12", [OP_dup] = "00", [OP_dup1] = "001", [OP_dup2] = "0101",
    [OP_dup3] = "012012", [OP_insert2] = "101", [OP_insert3] = "2012", [OP_insert4] = "30123",
    [OP_perm3] = "102", [OP_perm4] = "2013", [OP_perm5] = "30124", [OP_swap] = "10", [OP_swap2] = "2301",
    [OP_rot3l] = "120", [OP_rot3r] = "201", [OP_rot4l] = "1230", [OP_rot5l] = "12340",
    [OP_to_object] = "0", [OP_check_object] = "0", [OP_to_propkey] = "0", [OP_to_propkey2] = "01",
    [OP_check_brand] = "01", [OP_check_ctor_return] = "0", [OP_set_name] = "0",
    [OP_set_home_object] = "01", [OP_nip_catch] = "1", [OP_define_array_el] = "01",
};

/* One call of a function that is being followed. */
typedef struct {
    const ForeseenCall *call;
    Place *args, *locals, **captured;
    Guess *stack, result;
    int size;   /* of the stack, or -1 where no path has come yet */
} Frame;

/* The variable that an instruction reads or assigns, if any. */
static Place *place_of(Frame *f, int op, int operand)
{
    switch (op == OP_get_loc0_loc1 ? OP_FMT_none : short_opcode_info(op).fmt) {
    case OP_FMT_loc: case OP_FMT_loc8: case OP_FMT_none_loc: return &f->locals[operand];
    case OP_FMT_arg: case OP_FMT_none_arg:                   return &f->args[operand];
    case OP_FMT_var_ref: case OP_FMT_none_var_ref:           return f->captured[operand];
    default:                                                 return NULL;
    }
}

static Guess foresee_closure(Seer *s, Frame *f, Site *site, JSFunctionBytecode *inner)
{
    if (!site->captured) {
        site->captured = seer_alloc(s, inner->closure_var_count * sizeof(Place *));
        for (int i = 0; i < inner->closure_var_count; i++) {
            JSClosureVar *it = &inner->closure_var[i];
            site->captured[i] = it->closure_type == JS_CLOSURE_LOCAL ? &f->locals[it->var_idx]
                : it->closure_type == JS_CLOSURE_ARG ? &f->args[it->var_idx] : f->captured[it->var_idx];
        }
    }
    return (Guess){ .code = inner, .captured = site->captured };
}

/* The arguments from this one on, as a list. */
static Guess foresee_rest(Seer *s, Frame *f, int first)
{
    Guess rest = make(s, s->site, UNKNOWN);
    for (int i = first; i < FORESEEN_ARGS_MAX; i++)
        make(s, s->site, f->call->args[i]);
    return rest;
}

static Guess foresee_special_object(Seer *s, Frame *f, int which)
{
    JSObject *function = f->call->function.loaded;

    switch (which) {
    case OP_SPECIAL_OBJECT_ARGUMENTS: case OP_SPECIAL_OBJECT_MAPPED_ARGUMENTS:
        return foresee_rest(s, f, 0);
    case OP_SPECIAL_OBJECT_THIS_FUNC:
        return f->call->function;
    /* It stands for the new object, which `super(...)` thus passes on. */
    case OP_SPECIAL_OBJECT_NEW_TARGET:
        return (Guess){ .made = f->call->this.made };
    case OP_SPECIAL_OBJECT_HOME_OBJECT:
        return (Guess){ .loaded = function ? function->u.func.home_object : NULL };
    default:
        return UNKNOWN;
    }
}

static Guess foresee_construction(Seer *s, Guess class, Guess new_target, const Guess *args, int count)
{
    Guess it = new_target.made ? new_target : make(s, s->site, UNKNOWN);

    if (!new_target.made)
        it.made->proto = one_loaded(s, foresee_member(s, class, JS_ATOM_prototype, NULL));
    foresee_call(s, class, it, args, count);
    return it;
}

/* An instruction that is no jump, and uses no variable. It takes `in`, and leaves `out`. */
static void foresee_operation(Seer *s, Frame *f, Site *site, int operand, Guess *in, Guess *out)
{
    const uint8_t *pc = s->code->byte_code_buf + s->pos;
    int op = *pc;

    switch (op) {
    case OP_get_loc0_loc1:
        out[0] = f->locals[0].guess, out[1] = f->locals[1].guess;
        break;
    case OP_make_var_ref_ref:
        foresee_change(s, f->captured[get_u16(pc + 5)]->cell);
        break;
    case OP_push_this:
        out[0] = f->call->this;
        break;
    case OP_push_atom_value:
        out[0] = (Guess){ .member = get_u32(pc + 1), .is_name = true };
        break;
    case OP_special_object:
        out[0] = foresee_special_object(s, f, operand);
        break;
    case OP_rest:
        /* its parameter has the first of them until now */
        if (!site->made[0] && operand < s->code->arg_count)
            f->args[operand].guess = UNKNOWN;
        out[0] = foresee_rest(s, f, operand);
        break;
    case OP_fclosure: case OP_fclosure8:
        out[0] = foresee_closure(s, f, site, JS_VALUE_GET_PTR(s->code->cpool[operand]));
        break;
    case OP_get_var: case OP_get_var_undef: case OP_put_var:
        out[0] = foresee_member(s, guess_of(s->ctx->global_obj), get_u32(pc + 1), op == OP_put_var ? in : NULL);
        break;
    case OP_get_field: case OP_get_field2: case OP_put_field:
        out[0] = in[0];
        out[op == OP_get_field2] = foresee_member(s, in[0], get_u32(pc + 1), op == OP_put_field ? in + 1 : NULL);
        break;
    case OP_get_array_el: case OP_get_array_el2: case OP_get_private_field: {
        bool is_named = in[1].is_name && !__JS_AtomIsTaggedInt(in[1].member);
        out[0] = in[0];
        out[op == OP_get_array_el2] = is_named ? foresee_member(s, in[0], in[1].member, NULL)
            : op == OP_get_private_field ? UNKNOWN : any_item(s, in[0]);
        break;
    }
    case OP_put_private_field: case OP_define_private_field: {
        bool is_put = op == OP_put_private_field;
        if (in[1 + is_put].is_name)
            foresee_member(s, in[0], in[1 + is_put].member, &in[2 - is_put]);
        out[0] = in[0];
        break;
    }
    case OP_put_array_el: case OP_delete:
        foresee_change_of(s, in[0]);
        break;
    case OP_get_super:
        out[0] = prototype_of(s, in[0]);
        break;
    case OP_get_super_value:
        out[0] = in[2].is_name ? foresee_member_for(s, in[0], in[1], in[2].member, NULL) : UNKNOWN;
        break;
    case OP_object: case OP_array_from:
        out[0] = make(s, s->site, UNKNOWN);
        for (int i = 0; op == OP_array_from && i < operand; i++)
            make(s, s->site, in[i]);
        break;
    case OP_append:
        out[0] = in[0].made ? make(s, &in[0].made, any_item(s, in[2])) : UNKNOWN;
        break;
    case OP_copy_data_properties: {
        int target = f->size - 1 - (operand & 3), source = f->size - 1 - (operand >> 2 & 7);
        memcpy(out, in, 3 * sizeof(Guess));
        if (target >= 0 && source >= 0)
            copy_members(s, f->stack[target], f->stack[source]);
        break;
    }
    /* What a new object is given, it may call. */
    case OP_define_field: case OP_define_method:
        if ((out[0] = in[0]).made)
            foresee_member(s, in[0], get_u32(pc + 1), in + 1);
        if (in[1].code || in[1].loaded)
            foresee_call(s, in[1], in[0], NULL, 0);
        break;
    case OP_for_of_start:
        out[0] = in[0];
        if (one_loaded(s, in[0]) && is_iterator(one_loaded(s, in[0])->class_id))
            foresee_change(s, one_loaded(s, in[0]));
        break;
    case OP_for_of_next: {
        Guess over = f->size >= 3 + operand ? in[-operand] : UNKNOWN;
        memcpy(out, in, 3 * sizeof(Guess));
        out[3] = any_item(s, over);
        if (one_loaded(s, over) && one_loaded(s, over)->class_id == JS_CLASS_MAP)
            out[3] = make(s, s->site, out[3]);
        break;
    }
    case OP_call_constructor:
        out[0] = foresee_construction(s, in[0], in[1], in + 2, operand);
        break;
    case OP_init_ctor:
        foresee_call(s, prototype_of(s, f->call->function), out[0] = f->call->this, f->call->args, FORESEEN_ARGS_MAX);
        break;
    case OP_call: case OP_call0 ... OP_call3: case OP_tail_call:
        out[0] = foresee_any_call(s, in[0], UNKNOWN, in + 1, operand);
        break;
    case OP_call_method: case OP_tail_call_method:
        out[0] = foresee_method_call(s, in[1], in[0], in + 2, operand);
        break;
    /* Any item that is spread may be the first argument. */
    case OP_apply:
        out[0] = any_item(s, in[2]);
        out[0] = operand == 1 ? foresee_construction(s, in[0], in[1], out, 1) : foresee_any_call(s, in[0], in[1], out, 1);
        break;
    }
    if (op == OP_return || op == OP_tail_call || op == OP_tail_call_method)
        merge_guess(&f->result, op == OP_return ? in[0] : out[0]);
}

/* Says whether that is news for a place which has been passed. */
static bool foresee_jump(Seer *s, Frame *f, Site *target, bool is_backward, bool pushes_address)
{
    int size = f->size + pushes_address;
    bool is_news = !target->stack;

    f->stack[f->size] = UNKNOWN;
    if (!target->stack)
        target->stack = seer_alloc(s, (target->size = size) * sizeof(Guess));
    spend(s, size / 4);
    for (int i = 0; i < min_int(size, target->size); i++)
        is_news |= merge_guess(&target->stack[i], f->stack[i]);
    return is_news && is_backward;
}

static bool ends_its_path(int op)
{
    const char *name = opcode_names[op];
    return !strncmp(name, "goto", 4) || !strncmp(name, "ret", 3) || !strncmp(name, "throw", 5) || !strncmp(name, "tail", 4);
}

/* Follows one instruction. Says whether the function must be passed through again. */
static bool foresee_instruction(Seer *s, Frame *f, Site *sites)
{
    JSFunctionBytecode *b = s->code;
    int pos = s->pos, op = b->byte_code_buf[pos], format = short_opcode_info(op).fmt;
    int operand = format == OP_FMT_npop_u16 ? get_u16(b->byte_code_buf + pos + 1) : operand_of(b->byte_code_buf, pos);
    int pops = short_opcode_info(op).n_pop, pushes = short_opcode_info(op).n_push;
    Site *site = &sites[pos];
    Guess out[6] = { 0 };
    bool is_news = false;

    spend(s, 1 + site->size / 4);
    if (site->stack && f->size < 0)
        memcpy(f->stack, site->stack, (f->size = site->size) * sizeof(Guess));
    for (int i = 0; i < min_int(f->size, site->size); i++)
        merge_guess(&f->stack[i], site->stack[i]);
    pops += format == OP_FMT_npop || format == OP_FMT_npopx || format == OP_FMT_npop_u16 ? operand : 0;
    if (f->size < pops || f->size - pops + pushes > b->stack_size) {
        f->size = -1;
        return false;
    }
    Guess *in = f->stack + f->size - pops;
    Place *place = place_of(f, op, operand);
    s->site = site->made;
    if (place && opcode_names[op][0] == 'g') {
        out[0] = place->guess;
    } else if (place && pops) {
        foresee_change(s, place->cell);
        is_news = merge_guess(&place->guess, out[0] = in[0]);
    } else if (movements[op]) {
        for (int i = 0; movements[op][i]; i++)
            out[i] = in[movements[op][i] - '0'];
    } else {
        foresee_operation(s, f, site, operand, in, out);
    }
    memcpy(in, out, pushes * sizeof(Guess));
    f->size += pushes - pops;
    if (format == OP_FMT_label || format == OP_FMT_label8 || format == OP_FMT_label16)
        is_news |= foresee_jump(s, f, &sites[operand], operand <= pos, op == OP_gosub);
    if (ends_its_path(op))
        f->size = -1;
    return is_news;
}

/* Passes through a function until nothing more is learned. */
static Guess foresee_body(Seer *s, JSFunctionBytecode *b, Place **captured, const ForeseenCall *call)
{
    Frame frame = { call, seer_alloc(s, (b->arg_count + b->var_count) * sizeof(Place)), .captured = captured };
    Site *sites = seer_alloc(s, (b->byte_code_len + 1) * sizeof(Site));
    bool has_learned = s->has_learned, is_moving = true;

    frame.locals = frame.args + b->arg_count;
    frame.stack = seer_alloc(s, (b->stack_size + 2) * sizeof(Guess));
    for (int i = 0; i < min_int(b->arg_count, FORESEEN_ARGS_MAX); i++)
        frame.args[i].guess = call->args[i];
    while (is_moving) {
        is_moving = s->has_learned = false;
        frame.size = 0;
        for (int pos = 0; pos < b->byte_code_len; pos += short_opcode_info(b->byte_code_buf[pos]).size) {
            s->code = b, s->pos = pos;
            is_moving |= foresee_instruction(s, &frame, sites);
        }
        is_moving |= s->has_learned;
        has_learned |= s->has_learned;
    }
    s->has_learned = has_learned;
    return frame.result;
}

/* Not inlined, so that the `longjmp` spoils no variable of the function that has the seer. */
static no_inline void foresee_workflow(Seer *s, JSObject *definition)
{
    Guess this = { .loaded = definition };

    if (setjmp(s->give_up))
        return;
    s->calls = seer_alloc(s, FORESEEN_CALLS_MAX * sizeof(ForeseenCall));
    foresee_call(s, (Guess){ .loaded = loaded_member(s, definition, "run") }, this, NULL, 0);
    foresee_call(s, (Guess){ .loaded = loaded_member(s, definition, "keys") }, this, NULL, 0);
    foresee_held(s, loaded_member(s, definition, "args"));
}

/* Reports each place where this workflow could change what has loaded. Gives the steps that it took. */
int64_t JS_ForeseeChanges(JSContext *ctx, JSValueConst definition, ChangeListener *report, void *listener)
{
    Seer seer = { ctx, report, listener, .steps_left = FORESEEN_STEPS_MAX, .bytes_left = FORESEEN_BYTES_MAX };

    foresee_workflow(&seer, guess_of(definition).loaded);
    for (void **block = seer.blocks, **next; block; block = next) {
        next = *block;
        (free)(block);
    }
    return FORESEEN_STEPS_MAX - seer.steps_left;
}
