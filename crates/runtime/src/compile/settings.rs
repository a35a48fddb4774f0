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
    /// `tsc` would make calls of `require`, or the like, of the imports.
    pub emits_commonjs: bool,
    /// `tsc` would copy the values of another file's `const enum`, and drop their import.
    pub inlines_enums: bool,
}

/// What decides the settings, besides the options that the resolver reads.
pub(super) struct Surroundings {
    /// Before TypeScript 6, the target was ES5 unless one was given.
    pub has_old_defaults: bool,
    /// Its `package.json` has `"type": "module"`.
    pub is_in_module_package: bool,
    pub has_module_extension: bool,
    pub isolates_modules: bool,
}

impl Settings {
    /// Code that comes out the same by these as by the default needs no settings to be known.
    pub(super) const OPPOSITE: Self = Self {
        fields: Fields::Assigned,
        keeps_imports: true,
        emits_commonjs: true,
        inlines_enums: true,
    };

    pub(super) fn of(options: &CompilerOptions, around: &Surroundings) -> Result<Self, String> {
        let word = |option: &Option<String>| option.as_deref().map(str::to_ascii_lowercase);
        if options.preserve_value_imports == Some(true)
            || word(&options.imports_not_used_as_values).is_some_and(|it| it != "remove")
        {
            return Err("preserveValueImports and importsNotUsedAsValues are not supported; \
                        use verbatimModuleSyntax"
                .to_owned());
        }
        let (target, module) = (word(&options.target), word(&options.module));
        let year = match (target.as_deref(), module.as_deref()) {
            (Some("es6"), _) => 2015,
            (Some("esnext"), _) => u32::MAX,
            (Some(target), _) => (target.strip_prefix("es").and_then(|year| year.parse().ok()))
                .filter(|year| *year >= 2015)
                .ok_or(format!("the target {target} is not supported; use es2015 or later"))?,
            (None, Some(module)) if module.starts_with("node") => 2022,
            (None, _) if around.has_old_defaults => 2009,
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
        let keeps_imports = options.verbatim_module_syntax == Some(true);
        let inlines_enums = !keeps_imports && !around.isolates_modules;
        Ok(Self { fields, keeps_imports, emits_commonjs, inlines_enums })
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
