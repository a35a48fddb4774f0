package leaseflow

import (
	"encoding/json"
	"errors"
	"math/big"
	"testing"
	"time"
)

type (
	Account string
	spelled struct{ text string }
	money   struct{ cents int }
	owned   struct{ Owner string }
)

func (s spelled) MarshalText() ([]byte, error) { return []byte(s.text), nil }

func TestArgumentsThatJSONWouldChangeAreAnError(t *testing.T) {
	type tagged struct {
		owned `json:"inner"`
		Owner string
	}
	type driven struct {
		Owner string `json:"driver"`
	}
	type ride struct {
		owned
		driven
	}
	for _, args := range []any{
		ride{driven: driven{"Ren\xe9"}},
		struct{ Account }{"Ren\xe9"}, spelled{"Ren\xe9"}, map[spelled]int{{"Ren\xe9"}: 1},
		tagged{owned: owned{"Ren\xe9"}}, money{250}, struct{ money }{}, errors.New("lost"), *big.NewInt(250),
	} {
		if encoded, err := encodeArguments(args); err == nil {
			t.Errorf("%#v became %s", args, encoded)
		}
	}
	type optional struct {
		owned `json:"-"`
		Note  string `json:",omitempty"`
	}
	kept := []any{struct{}{}, optional{owned: owned{"\xe9"}}, time.Now(), big.NewInt(250), (*spelled)(nil), spelled{"\ufffd"}}
	if _, err := encodeArguments(kept); err != nil {
		t.Error(err)
	}
}

func TestFieldsThatJSONWouldLeaveOutAreAnError(t *testing.T) {
	type from struct{ ID string }
	type to struct{ ID string }
	type transfer struct {
		from
		to
		Cents int
	}
	type noted struct {
		cents int
		Memo  string `json:",omitempty"`
	}
	for _, args := range []any{transfer{from{"a"}, to{"b"}, 5}, []any{&noted{cents: 250}}} {
		if encoded, err := encodeArguments(args); err == nil {
			t.Errorf("%#v became %s", args, encoded)
		}
	}
	type overriding struct {
		transfer
		ID string
	}
	if _, err := encodeArguments([]any{noted{}, overriding{transfer{from: from{"a"}}, "c"}}); err != nil {
		t.Error(err)
	}
}

type unset struct{ cents int }

func (u *unset) IsZero() bool { return u.cents < 0 }

func TestAFieldThatIsOmittedAsZeroLosesNothing(t *testing.T) {
	type order struct {
		Tip  money  `json:",omitzero"`
		Fee  unset  `json:"fee,omitzero"`
		Duty *unset `json:",omitzero,omitempty"`
	}
	none := unset{-1}
	for _, args := range []order{{Fee: none}, {Fee: none, Duty: &none}, {}, {Fee: none, Tip: money{5}}} {
		written, _ := json.Marshal(args)
		if _, err := encodeArguments(args); (err == nil) != (string(written) == "{}") {
			t.Errorf("%#v is written as %s, and gave %v", args, written, err)
		}
	}
}
