//! The few QuickJS calls that the sandbox needs, made safe to use from a guest.
//!
//! rquickjs's own wrappers keep state on Rust's heap, which a rollback would
//! not undo. These keep none. They also never lend out the guest's memory:
//! text is copied, so that no other code can touch a revoked heap.

use std::ffi::{CStr, c_char, c_int};
use std::mem::ManuallyDrop;
use std::ptr;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};

use rquickjs_sys as sys;

use super::memory;
use crate::isolate::Allocator;

/// An exception is pending in the context.
pub(super) struct Thrown;

/// The interpreter. It may be used only while its isolate is running it.
#[derive(Clone, Copy)]
pub(super) struct Context(pub *mut sys::JSContext);

/// A counted reference to a JavaScript value.
pub(super) struct Handle {
    context: Context,
    raw: sys::JSValue,
}

/// A reference that is part of the snapshot, and so is good in every call.
pub(super) type Permanent = ManuallyDrop<Handle>;

/// An interned property name.
pub(super) struct Atom {
    context: Context,
    raw: sys::JSAtom,
}

/// References on their way into arrays. The list is the host's, and means nothing after a rollback.
#[derive(Default)]
pub(super) struct Items(Vec<sys::JSValue>);

/// What a value is, as far as JSON cares.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Undefined,
    Null,
    Boolean(bool),
    Number(f64),
    String,
    Symbol,
    BigInt,
    Object,
}

/// Calls QuickJS. Every use passes a live context and values that belong to it.
macro_rules! quickjs {
    ($function:ident($($argument:expr),*)) => {{
        #[allow(unused_unsafe)]
        // SAFETY: a `Context` or `Handle` is used only by the running guest that made it.
        unsafe { rquickjs_sys::$function($($argument),*) }
    }};
}
pub(super) use quickjs;

impl Context {
    /// Makes an interpreter that takes all its memory from `allocator`.
    pub(super) fn new(allocator: *mut Allocator) -> Self {
        let runtime = quickjs!(JS_NewRuntime2(&memory::FUNCTIONS, allocator.cast()));
        // QuickJS's own check throws an error that user code could catch.
        quickjs!(JS_SetMaxStackSize(runtime, 0));
        Self(quickjs!(JS_NewContext(runtime)))
    }

    pub(super) fn runtime(self) -> *mut sys::JSRuntime {
        quickjs!(JS_GetRuntime(self.0))
    }

    /// Takes over a reference that QuickJS returned.
    pub(super) fn adopt(self, raw: sys::JSValue) -> Result<Handle, Thrown> {
        if quickjs!(JS_IsException(raw)) { Err(Thrown) } else { Ok(Handle { context: self, raw }) }
    }

    /// Uses a reference that QuickJS still owns.
    pub(super) fn borrow(self, raw: sys::JSValue) -> ManuallyDrop<Handle> {
        ManuallyDrop::new(Handle { context: self, raw })
    }

    pub(super) fn undefined(self) -> Handle {
        Handle { context: self, raw: sys::JS_UNDEFINED }
    }

    pub(super) fn number(self, number: f64) -> Handle {
        Handle { context: self, raw: sys::JS_NewFloat64(number) }
    }

    pub(super) fn null(self) -> Handle {
        Handle { context: self, raw: sys::JS_NULL }
    }

    pub(super) fn boolean(self, boolean: bool) -> Handle {
        Handle { context: self, raw: if boolean { sys::JS_TRUE } else { sys::JS_FALSE } }
    }

    /// Takes over a new value, whose making runs no JavaScript.
    fn made(self, raw: sys::JSValue) -> Handle {
        self.adopt(raw).unwrap_or_else(|Thrown| unreachable!("the allocator halts, never fails"))
    }

    pub(super) fn object(self) -> Handle {
        self.made(quickjs!(JS_NewObject(self.0)))
    }

    pub(super) fn string(self, utf8: &[u8]) -> Handle {
        self.made(quickjs!(JS_NewStringLen(self.0, utf8.as_ptr().cast(), utf8.len() as _)))
    }

    /// A `Uint8Array` with a copy of these.
    pub(super) fn bytes(self, bytes: &[u8]) -> Handle {
        self.made(quickjs!(JS_NewUint8ArrayCopy(self.0, bytes.as_ptr(), bytes.len() as _)))
    }

    pub(super) fn global(self) -> Result<Handle, Thrown> {
        self.adopt(quickjs!(JS_GetGlobalObject(self.0)))
    }

    /// QuickJS would look for any other name as if it were Latin-1. Use [`Handle::to_atom`] for those.
    pub(super) fn atom(self, ascii: &[u8]) -> Atom {
        let raw = quickjs!(JS_NewAtomLen(self.0, ascii.as_ptr().cast(), ascii.len() as _));
        Atom { context: self, raw }
    }

    /// Copies text into the guest's heap.
    pub(super) fn source(self, text: &[u8]) -> Source {
        // QuickJS wants a zero after the text. The allocator never fails.
        let start = quickjs!(js_malloc(self.0, (text.len() + 1) as _)).cast::<u8>();
        // SAFETY: the block has room for both.
        unsafe {
            start.copy_from_nonoverlapping(text.as_ptr(), text.len());
            start.add(text.len()).write(0);
        }
        compiler_fence(SeqCst);
        Source { context: self, start: start.cast(), bytes: text.len() }
    }

    /// Takes the pending exception.
    pub(super) fn catch(self, _: Thrown) -> Handle {
        Handle { context: self, raw: quickjs!(JS_GetException(self.0)) }
    }

    pub(super) fn throw(self, error: Handle) -> Thrown {
        quickjs!(JS_Throw(self.0, error.into_raw()));
        Thrown
    }

    pub(super) fn throw_type_error(self, message: &CStr) -> Thrown {
        quickjs!(JS_ThrowTypeError(self.0, c"%s".as_ptr(), message.as_ptr()));
        Thrown
    }

    /// Runs promise callbacks until there are none left.
    pub(super) fn run_jobs(self) -> Result<(), Thrown> {
        loop {
            match quickjs!(JS_ExecutePendingJob(self.runtime(), &mut ptr::null_mut())) {
                0 => return Ok(()),
                status => check(status)?,
            }
        }
    }
}

fn check(status: c_int) -> Result<(), Thrown> {
    if status < 0 { Err(Thrown) } else { Ok(()) }
}

impl Handle {
    pub(super) fn raw(&self) -> sys::JSValue {
        self.raw
    }

    pub(super) fn into_raw(self) -> sys::JSValue {
        ManuallyDrop::new(self).raw
    }

    pub(super) fn kind(&self) -> Kind {
        match quickjs!(JS_VALUE_GET_NORM_TAG(self.raw)) {
            sys::JS_TAG_NULL => Kind::Null,
            sys::JS_TAG_BOOL => Kind::Boolean(quickjs!(JS_VALUE_GET_BOOL(self.raw))),
            sys::JS_TAG_INT => Kind::Number(quickjs!(JS_VALUE_GET_INT(self.raw)).into()),
            sys::JS_TAG_FLOAT64 => Kind::Number(quickjs!(JS_VALUE_GET_FLOAT64(self.raw))),
            sys::JS_TAG_STRING | sys::JS_TAG_STRING_ROPE => Kind::String,
            sys::JS_TAG_SYMBOL => Kind::Symbol,
            sys::JS_TAG_BIG_INT | sys::JS_TAG_SHORT_BIG_INT => Kind::BigInt,
            sys::JS_TAG_OBJECT => Kind::Object,
            _ => Kind::Undefined,
        }
    }

    pub(super) fn class(&self) -> sys::JSClassID {
        quickjs!(JS_GetClassID(self.raw))
    }

    pub(super) fn is(&self, other: &Handle) -> bool {
        quickjs!(JS_IsSameValue(self.context.0, self.raw, other.raw))
    }

    pub(super) fn is_array(&self) -> bool {
        quickjs!(JS_IsArray(self.raw))
    }

    pub(super) fn is_function(&self) -> bool {
        quickjs!(JS_IsFunction(self.context.0, self.raw))
    }

    pub(super) fn is_promise(&self) -> bool {
        quickjs!(JS_IsPromise(self.raw))
    }

    /// For a string.
    pub(super) fn to_atom(&self) -> Atom {
        Atom { context: self.context, raw: quickjs!(JS_ValueToAtom(self.context.0, self.raw)) }
    }

    pub(super) fn get(&self, name: &Atom) -> Result<Handle, Thrown> {
        self.context.adopt(quickjs!(JS_GetProperty(self.context.0, self.raw, name.raw)))
    }

    /// Gives an ordinary object a property, whatever setters its prototypes have.
    pub(super) fn define(&self, name: &Atom, value: Handle) {
        let (value, flags) = (value.into_raw(), sys::JS_PROP_C_W_E as c_int);
        let status =
            quickjs!(JS_DefinePropertyValue(self.context.0, self.raw, name.raw, value, flags));
        assert_eq!(status, 1, "an ordinary object takes any property");
    }

    pub(super) fn item(&self, index: u32) -> Result<Handle, Thrown> {
        self.context.adopt(quickjs!(JS_GetPropertyUint32(self.context.0, self.raw, index)))
    }

    pub(super) fn length(&self) -> Result<u32, Thrown> {
        let mut length = 0;
        check(quickjs!(JS_GetLength(self.context.0, self.raw, &mut length)))?;
        Ok(length.try_into().unwrap_or(u32::MAX))
    }

    /// Visits the name and value of each own enumerable property named by a string.
    pub(super) fn for_each_property(
        &self,
        mut visit: impl FnMut(&Atom, &Handle) -> Result<(), Thrown>,
    ) -> Result<(), Thrown> {
        let which = sys::JS_GPN_STRING_MASK | sys::JS_GPN_ENUM_ONLY;
        self.for_each_name(which, |name| visit(name, &self.get(name)?))
    }

    pub(super) fn prototype(&self) -> Result<Option<Handle>, Thrown> {
        let prototype = self.context.adopt(quickjs!(JS_GetPrototype(self.context.0, self.raw)))?;
        Ok(Some(prototype).filter(|it| it.kind() == Kind::Object))
    }

    /// Visits those of its own names `which` the `JS_GPN` flags choose.
    pub(super) fn for_each_name(
        &self,
        which: u32,
        mut visit: impl FnMut(&Atom) -> Result<(), Thrown>,
    ) -> Result<(), Thrown> {
        let (context, mut names, mut count) = (self.context, ptr::null_mut(), 0);
        let which = which as c_int;
        check(quickjs!(JS_GetOwnPropertyNames(
            context.0, &mut names, &mut count, self.raw, which
        )))?;
        let visited = (0..count as usize).try_for_each(|index| {
            // SAFETY: there are `count` names. The read may fault, so it must stay where it is.
            let raw = unsafe { (&raw const (*names.add(index)).atom).read_volatile() };
            let name = ManuallyDrop::new(Atom { context, raw });
            visit(&name)
        });
        quickjs!(JS_FreePropertyEnum(context.0, names, count));
        visited
    }

    pub(super) fn call<const N: usize>(
        &self,
        this: &Handle,
        arguments: [&Handle; N],
    ) -> Result<Handle, Thrown> {
        let (context, mut arguments) = (self.context, arguments.map(Handle::raw));
        let start = arguments.as_mut_ptr();
        context.adopt(quickjs!(JS_Call(context.0, self.raw, this.raw, N as c_int, start)))
    }

    /// Appends the first `bytes_max` bytes of a `Uint8Array`.
    pub(super) fn append_bytes_to(
        &self,
        buffer: &mut Vec<u8>,
        bytes_max: usize,
    ) -> Result<(), Thrown> {
        let mut bytes = 0;
        let start = quickjs!(JS_GetUint8Array(self.context.0, &mut bytes, self.raw));
        // The array still owns them.
        ManuallyDrop::new(Text::adopt(self.context, start.cast(), bytes)?)
            .append_to(buffer, bytes_max);
        Ok(())
    }

    /// Converts the value as `String(value)` would, which may run user code.
    pub(super) fn text(&self) -> Result<Text, Thrown> {
        let mut bytes = 0;
        let start = quickjs!(JS_ToCStringLen2(self.context.0, &mut bytes, self.raw, false));
        Text::adopt(self.context, start, bytes)
    }
}

impl Clone for Handle {
    fn clone(&self) -> Self {
        Self { context: self.context, raw: quickjs!(JS_DupValue(self.context.0, self.raw)) }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        if quickjs!(JS_VALUE_HAS_REF_COUNT(self.raw)) {
            quickjs!(JS_FreeValue(self.context.0, self.raw));
        }
    }
}

impl Atom {
    pub(super) fn text(&self) -> Result<Text, Thrown> {
        let mut bytes = 0;
        let start = quickjs!(JS_AtomToCStringLen(self.context.0, &mut bytes, self.raw));
        Text::adopt(self.context, start, bytes)
    }
}

impl Drop for Atom {
    fn drop(&mut self) {
        quickjs!(JS_FreeAtom(self.context.0, self.raw));
    }
}

impl Items {
    /// As many as the largest value has. Only arguments may have more.
    const KEPT_MAX: usize = 32 << 10;

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn push(&mut self, item: Handle) {
        self.0.push(item.into_raw());
    }

    /// Moves those from `start` on into a new array.
    pub(super) fn take_array(&mut self, context: Context, start: usize) -> Handle {
        let items = &self.0[start..];
        let array = quickjs!(JS_NewArrayFrom(context.0, items.len() as _, items.as_ptr()));
        self.0.truncate(start);
        context.made(array)
    }

    /// Forgets any that an abandoned guest left.
    pub(super) fn clear(&mut self) {
        self.0.clear();
        self.0.shrink_to(Self::KEPT_MAX);
    }
}

/// A string in the guest's heap. It is UTF-8 unless it has a lone surrogate.
pub(super) struct Text {
    context: Context,
    start: *const u8,
    pub bytes: usize,
}

impl Text {
    fn adopt(context: Context, start: *const c_char, bytes: sys::size_t) -> Result<Self, Thrown> {
        if start.is_null() {
            return Err(Thrown);
        }
        Ok(Self { context, start: start.cast(), bytes: bytes as usize })
    }

    pub(super) fn is(&self, other: &str) -> bool {
        // SAFETY: the text has this many bytes. The reads may fault, so they must stay where they are.
        let byte = |index| unsafe { self.start.add(index).read_volatile() };
        (0..self.bytes).map(byte).eq(other.bytes())
    }

    /// A `Uint8Array` with a copy of it.
    pub(super) fn to_bytes(&self) -> Handle {
        let context = self.context;
        context.made(quickjs!(JS_NewUint8ArrayCopy(context.0, self.start, self.bytes as _)))
    }

    /// Appends the first `bytes_max` bytes. If the guest is abandoned meanwhile, appends none.
    pub(super) fn append_to(&self, buffer: &mut Vec<u8>, bytes_max: usize) {
        let bytes = self.bytes.min(bytes_max);
        buffer.reserve(bytes);
        // The fences keep the vector's fields whole at the one point that may fault.
        compiler_fence(SeqCst);
        // SAFETY: the text has this many bytes, and the buffer has room for them.
        unsafe {
            buffer.as_mut_ptr().add(buffer.len()).copy_from_nonoverlapping(self.start, bytes);
            compiler_fence(SeqCst);
            buffer.set_len(buffer.len() + bytes);
        }
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        quickjs!(JS_FreeCString(self.context.0, self.start.cast()));
    }
}

/// Text in the guest's heap, ready to be parsed.
pub(super) struct Source {
    context: Context,
    pub start: *mut c_char,
    bytes: usize,
}

impl Source {
    /// Parses a module and those that it imports, and runs none of them.
    pub(super) fn parse_module(&self, name: &Source) -> Result<Permanent, Thrown> {
        let Self { context, start, bytes } = *self;
        let flags = (sys::JS_EVAL_TYPE_MODULE | sys::JS_EVAL_FLAG_COMPILE_ONLY) as c_int;
        let module = quickjs!(JS_Eval(context.0, start, bytes as _, name.start, flags));
        context.adopt(module).map(Permanent::new)
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        quickjs!(js_free(self.context.0, self.start.cast()));
    }
}
