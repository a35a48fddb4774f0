// Arguments as JSON, with nothing in them silently changed.

package leaseflow

import (
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"unicode/utf8"
)

var errBrokenText = errors.New("the arguments have a string that is not UTF-8; convert it, or send it as []byte")

// encodeArguments refuses what encoding/json would change. That puts U+FFFD for each stray byte, so
// two accounts' names could arrive as one. It also leaves out fields that are unexported or share a name.
func encodeArguments(args any) ([]byte, error) {
	encoded, err := json.Marshal(args)
	if err == nil {
		err = findLoss(reflect.ValueOf(args))
	}
	return encoded, err
}

// findLoss looks only where encoding/json has, which found no cycle there.
func findLoss(value reflect.Value) (loss error) {
	if !value.IsValid() || value.Kind() == reflect.Pointer && value.IsNil() {
		return nil
	} else if value.Kind() == reflect.Interface {
		return findLoss(value.Elem())
	}
	switch encoder := encoderOf(value).(type) {
	case json.Marshaler:
		return nil
	case encoding.TextMarshaler:
		text, _ := encoder.MarshalText()
		return checkText(string(text))
	}
	switch value.Kind() {
	case reflect.String:
		return checkText(value.String())
	case reflect.Pointer:
		return findLoss(value.Elem())
	case reflect.Slice, reflect.Array:
		if value.Type().Elem() == reflect.TypeOf(byte(0)) {
			return nil
		}
		for index := 0; loss == nil && index < value.Len(); index++ {
			loss = findLoss(value.Index(index))
		}
	case reflect.Map:
		for members := value.MapRange(); loss == nil && members.Next(); {
			if members.Key().Kind() == reflect.String {
				loss = checkText(members.Key().String())
			} else {
				loss = findLoss(members.Key())
			}
			if loss == nil {
				loss = findLoss(members.Value())
			}
		}
	case reflect.Struct:
		return findLossInFields(value)
	}
	return loss
}

func findLossInFields(value reflect.Value) error {
	layout := layoutOf(value.Type())
	// A member is invalid if an embedded pointer is nil.
	isSet := func(field reflect.StructField) bool {
		member, _ := value.FieldByIndexErr(field.Index)
		return member.IsValid() && !member.IsZero()
	}
	for _, field := range layout.written {
		member, _ := value.FieldByIndexErr(field.Index)
		if !member.IsValid() || isOmittedAsZero(field, member) {
			continue
		} else if loss := findLoss(member); loss != nil {
			return loss
		}
	}
	for _, field := range layout.ambiguous {
		if isSet(field) {
			return fmt.Errorf("JSON would leave %s out of a %v, since two fields have its name; tag each with its own", field.Name, value.Type())
		}
	}
	for _, field := range layout.unexported {
		if len(layout.written) == 0 || isSet(field) && !layout.isMessage && isWrittenEmpty(value) {
			return fmt.Errorf("JSON would make {} of a %v; export its fields, or give it MarshalJSON", value.Type())
		}
	}
	return nil
}

// heedsOmitZero is so from Go 1.24.
var heedsOmitZero = isWrittenEmpty(reflect.ValueOf(struct {
	Field int `json:",omitzero"`
}{}))

type zeroer interface{ IsZero() bool }

func isOmittedAsZero(field reflect.StructField, member reflect.Value) bool {
	if !heedsOmitZero || !strings.Contains(field.Tag.Get("json")+",", ",omitzero,") {
		return false
	}
	asked := reflect.TypeOf((*zeroer)(nil)).Elem()
	if member.CanInterface() && field.Type.Implements(asked) {
		held := reflect.ValueOf(member.Interface())
		return !held.IsValid() || held.Kind() == reflect.Pointer && held.IsNil() || held.Interface().(zeroer).IsZero()
	} else if member.CanInterface() && reflect.PointerTo(field.Type).Implements(asked) {
		copied := reflect.New(field.Type)
		copied.Elem().Set(member)
		return copied.Interface().(zeroer).IsZero()
	}
	return member.IsZero()
}

func isWrittenEmpty(value reflect.Value) bool {
	encoded, _ := json.Marshal(encoderOf(value))
	return string(encoded) == "{}"
}

// A layout says what encoding/json does with a struct's fields.
type layout struct {
	written, ambiguous, unexported []reflect.StructField
	// It is of Protocol Buffers, whose unexported fields are only bookkeeping.
	isMessage bool
}

var layouts sync.Map

func layoutOf(kind reflect.Type) *layout {
	if known, isKnown := layouts.Load(kind); isKnown {
		return known.(*layout)
	}
	made, best := &layout{}, map[string][]reflect.StructField{}
	_, made.isMessage = reflect.PointerTo(kind).MethodByName("ProtoMessage")
	for _, field := range flatFields(kind, map[reflect.Type]bool{}) {
		if field.Tag.Get("json") == "-" || field.Name == "_" {
			continue
		} else if !field.IsExported() && !embedsStruct(field) {
			made.unexported = append(made.unexported, field)
			continue
		}
		name, rank := nameAndRank(field)
		if len(best[name]) > 0 {
			if _, rival := nameAndRank(best[name][0]); rank > rival {
				continue
			} else if rank < rival {
				best[name] = nil
			}
		}
		best[name] = append(best[name], field)
	}
	for _, fields := range best {
		if len(fields) == 1 {
			made.written = append(made.written, fields...)
		} else {
			made.ambiguous = append(made.ambiguous, fields...)
		}
	}
	layouts.Store(kind, made)
	return made
}

// nameAndRank ranks lower the field that overrides others of its name: the outermost, or else the tagged.
func nameAndRank(field reflect.StructField) (string, int) {
	if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
		return name, 2 * len(field.Index)
	}
	return field.Name, 2*len(field.Index) + 1
}

// flatFields includes those of embedded structs, even if they share a name in Go, since JSON goes by
// their tags. A struct may embed a pointer to one of those that it is within.
func flatFields(kind reflect.Type, within map[reflect.Type]bool) (fields []reflect.StructField) {
	if kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	if within[kind] {
		return nil
	}
	within[kind] = true
	defer delete(within, kind)
	for index := 0; index < kind.NumField(); index++ {
		if !isFlattened(kind.Field(index)) {
			fields = append(fields, kind.Field(index))
			continue
		}
		for _, inner := range flatFields(kind.Field(index).Type, within) {
			inner.Index = append([]int{index}, inner.Index...)
			fields = append(fields, inner)
		}
	}
	return fields
}

func isFlattened(field reflect.StructField) bool {
	tag := field.Tag.Get("json")
	return embedsStruct(field) && (tag == "" || tag[0] == ',')
}

func embedsStruct(field reflect.StructField) bool {
	kind := field.Type
	if kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	return field.Anonymous && kind.Kind() == reflect.Struct
}

// encoderOf gives that whose methods encoding/json looks at.
func encoderOf(value reflect.Value) any {
	if !value.CanInterface() {
		return nil
	} else if value.CanAddr() && value.Kind() != reflect.Pointer {
		return value.Addr().Interface()
	}
	return value.Interface()
}

func checkText(text string) error {
	if !utf8.ValidString(text) {
		return errBrokenText
	}
	return nil
}
