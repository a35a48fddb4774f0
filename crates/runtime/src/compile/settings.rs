//! The settings of a `tsconfig.json` that change what `tsc`'s output means.
//!
//! `journal/same-as-node.md` goes through the others. Those about finding files are `resolve`'s.

use oxc::transformer::TransformOptions;
use oxc_resolver::CompilerOptions;

/// What `tsc` makes of a class's fields.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Fields {
    /// They stay fields.
    #[default]
    Kept,
    /// The constructor defines them, after its parameters.
    Defined,
    /// The constructor assigns those that have a value, and the rest are only types.
    Assigned,
}

/// The default is that of a file with no `tsconfig.json`: types go, and the rest is JavaScript.
#[derive(Clone, Copy, Default)]
pub(super) struct Settings {
    pub fields: Fields,
    /// Only an import that says `type` is removed.
    pub keeps_imports: bool,
    /// Any other still loads its file, though its names are removed.
    pub keeps_loads: bool,
    /// `tsc` would make calls of `require`, or the like, of the imports.
    pub emits_commonjs: bool,
    /// And `import *` would be just what that gives.
    pub has_bare_namespaces: bool,
    /// `tsc` would copy the values of another file's `const enum`, and drop their import.
    pub inlines_enums: bool,
    /// But not if the file exports it again.
    pub preserves_enums: bool,
    /// `tsc` would make no object of a `const enum`.
    pub erases_enums: bool,
}

/// What decides the settings, besides the options that the resolver reads.
pub(super) struct Surroundings {
    /// The major and minor version of the TypeScript that is installed.
    pub typescript: Option<(u32, u32)>,
    /// Its `package.json` has `"type": "module"`.
    pub is_in_module_package: bool,
    pub has_module_extension: bool,
    pub isolates_modules: bool,
    pub has_interop: bool,
    pub preserves_enums: bool,
}

impl Settings {
    /// The furthest apart that a base could make them. Code that comes out the same by both needs
    /// none to be known.
    pub(super) fn extremes(options: &CompilerOptions, around: &Surroundings) -> [Self; 2] {
        [("esnext", "preserve", false), ("es2015", "commonjs", true)].map(
            |(target, module, is_old)| {
                let mut options = options.clone();
                options.target.get_or_insert(target.to_owned());
                options.module.get_or_insert(module.to_owned());
                options.use_define_for_class_fields.get_or_insert(!is_old);
                options.verbatim_module_syntax.get_or_insert(is_old);
                Self::of(&options, around)
            },
        )
    }

    pub(super) fn of(options: &CompilerOptions, around: &Surroundings) -> Self {
        let word = |option: &Option<String>| option.as_deref().map(str::to_ascii_lowercase);
        let is_before = |version| around.typescript < Some(version);
        let keeps_loads = is_before((5, 5))
            && (options.preserve_value_imports == Some(true)
                || word(&options.imports_not_used_as_values).is_some_and(|it| it != "remove"));
        let (target, module) = (word(&options.target), word(&options.module));
        let year = match (target.as_deref(), module.as_deref()) {
            (Some("es6"), _) => 2015,
            (Some("esnext"), _) => u32::MAX,
            (Some(target), _) => target.trim_start_matches("es").parse().unwrap_or(u32::MAX),
            (None, Some(module)) if module.starts_with("node") => 2022,
            (None, _) if is_before((6, 0)) => 2009,
            (None, _) => u32::MAX,
        };
        let fields = match (options.use_define_for_class_fields, year >= 2022) {
            (Some(true) | None, true) => Fields::Kept,
            (Some(true), false) => Fields::Defined,
            (Some(false), _) | (None, false) => Fields::Assigned,
        };
        let emits_commonjs = match module.as_deref() {
            _ if around.has_module_extension => false,
            Some(module) if module.starts_with("node") => !around.is_in_module_package,
            Some(module) => !module.starts_with("es") && module != "preserve",
            None => year < 2015,
        };
        let has_interop = around.has_interop
            || !is_before((6, 0))
            || module.is_some_and(|it| it.starts_with("node"));
        let keeps_imports = options.verbatim_module_syntax == Some(true);
        let inlines_enums = !keeps_imports && !keeps_loads && !around.isolates_modules;
        let preserves_enums = around.preserves_enums;
        let erases_enums = !keeps_imports && !around.isolates_modules && !preserves_enums;
        Self {
            fields,
            keeps_imports,
            keeps_loads,
            emits_commonjs,
            has_bare_namespaces: emits_commonjs && !has_interop,
            inlines_enums,
            preserves_enums,
            erases_enums,
        }
    }

    pub(super) fn transform_options(self) -> TransformOptions {
        let mut options = TransformOptions::default();
        options.assumptions.set_public_class_fields = self.fields == Fields::Assigned;
        options.typescript.remove_class_fields_without_initializer =
            self.fields == Fields::Assigned;
        options.typescript.only_remove_type_imports = self.keeps_imports;
        options
    }
}
