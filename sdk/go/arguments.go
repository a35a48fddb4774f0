// Arguments as JSON, with nothing in them silently changed.

package leaseflow

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"unicode/utf8"
)

// encodeArguments refuses text that is not UTF-8. encoding/json would put U+FFFD for each stray
// byte, so two accounts' names could arrive as one.
func encodeArguments(args any) ([]byte, error) {
	encoded, err := json.Marshal(args)
	if err == nil && bytes.Contains(encoded, []byte(`\ufffd`)) && hasBrokenText(reflect.ValueOf(args)) {
		return nil, errors.New("the arguments have a string that is not UTF-8; convert it, or send it as []byte")
	}
	return encoded, err
}

// hasBrokenText looks only where encoding/json has, which found no cycle there.
func hasBrokenText(value reflect.Value) bool {
	if !value.IsValid() || encodesItself(value) || value.CanAddr() && encodesItself(value.Addr()) {
		return false
	}
	found := false
	switch value.Kind() {
	case reflect.String:
		return !utf8.ValidString(value.String())
	case reflect.Pointer, reflect.Interface:
		return hasBrokenText(value.Elem())
	case reflect.Slice, reflect.Array:
		for index := 0; !found && index < value.Len(); index++ {
			found = hasBrokenText(value.Index(index))
		}
	case reflect.Map:
		for members := value.MapRange(); !found && members.Next(); {
			found = hasBrokenText(members.Key()) || hasBrokenText(members.Value())
		}
	case reflect.Struct:
		// These include the fields of embedded structs, each once.
		for _, field := range reflect.VisibleFields(value.Type()) {
			if field.IsExported() && !field.Anonymous && field.Tag.Get("json") != "-" {
				member, err := value.FieldByIndexErr(field.Index)
				found = found || err == nil && hasBrokenText(member)
			}
		}
	}
	return found
}

func encodesItself(value reflect.Value) bool {
	return value.Type().Implements(reflect.TypeOf((*json.Marshaler)(nil)).Elem()) ||
		value.Type().Implements(reflect.TypeOf((*encoding.TextMarshaler)(nil)).Elem())
}
