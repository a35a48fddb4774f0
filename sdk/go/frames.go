// The bytes of the batched protocol, which docs/reference/batched-protocol.md specifies.
//
// A return is decoded into the answer that HTTP would have given, so nothing above knows which
// way a call went.

package leaseflow

import (
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf8"
)

const (
	upgrade       = "leaseflow-batch/4"
	lengthBytes   = 4
	frameBytesMax = 2 << 20
	// Anything longer would hold up the calls behind it.
	callBytesMax = 64 << 10
	verbRunWith  = 8
	newIDMark    = 1
	idReused     = "the id was first used with another workflow or other arguments"
)

var codes = []string{
	"bad_request", "too_large", "unknown_workflow", "overloaded", "unavailable", "timeout",
	"id_expired", "unauthenticated", "forbidden", "id_reused", "invalid_arguments",
	"upgrade_pending",
}

var errMalformed = errors.New("it sent a malformed frame")

// fitsFrame leaves whatever is large or malformed to HTTP, where it is answered alone.
// A bad frame would end the connection for every call.
func fitsFrame(r *request) bool {
	if r.id != nil && (len(r.id.Name) > callBytesMax || !r.id.FirstSent.IsZero() && r.id.FirstSent.Unix() < 0) {
		return false
	}
	return r.verb <= verbWatch && len(r.subject)+len(r.body) <= callBytesMax && utf8.ValidString(r.subject)
}

func appendCall(frames []byte, number, timeoutMs uint64, r *request) []byte {
	start, variant := len(frames), uint64(r.verb)
	if r.traceparent != "" || r.verb == verbWatch {
		variant = verbRunWith
	}
	frames = append(frames, make([]byte, lengthBytes)...)
	for _, integer := range []uint64{number, timeoutMs, variant} {
		frames = binary.AppendUvarint(frames, integer)
	}
	frames = appendText(frames, r.subject)
	if r.verb == verbRun {
		frames = appendText(append(appendText(frames, r.body), 1), r.id.Name)
	} else if r.verb == verbWatch {
		frames = appendText(append(appendText(frames, r.body), 0, 1), r.seen)
	}
	if r.id != nil && r.id.FirstSent.IsZero() {
		frames = append(frames, 0)
	} else if r.id != nil {
		frames = binary.AppendUvarint(append(frames, 1), uint64(r.id.FirstSent.UnixMilli()))
	}
	if r.traceparent != "" {
		frames = appendText(append(frames, 0), r.traceparent)
	}
	if r.isNewID {
		frames = append(frames, newIDMark)
	}
	binary.LittleEndian.PutUint32(frames[start:], uint32(len(frames)-start-lengthBytes))
	return frames
}

func appendText[T string | []byte](frames []byte, text T) []byte {
	return append(binary.AppendUvarint(frames, uint64(len(text))), text...)
}

func readReturn(stream io.Reader) (number uint64, a answer, err error) {
	var length uint32
	if err := binary.Read(stream, binary.LittleEndian, &length); err != nil {
		return 0, a, err
	} else if length > frameBytesMax {
		return 0, a, errMalformed
	}
	d := decoder{rest: make([]byte, length)}
	if _, err := io.ReadFull(stream, d.rest); err != nil {
		return 0, a, err
	}
	number, a = d.integer(), d.answer()
	if d.below(2) == 1 {
		a.advice = &advice{pattern{d.text(), d.text(), d.text()}, d.text(), d.integer()}
	}
	return number, a, d.err
}

// decoder reads one frame. Once err is set, what it gives means nothing.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) answer() answer {
	switch variant := d.below(6); variant {
	case 0:
		outcome := d.outcome()
		d.below(2) // Whether it was replayed.
		return outcome
	case 2:
		if d.below(2) == 1 {
			return answer{Value: d.bytes()}
		}
	case 3:
		original := d.outcome()
		return answer{Status: "refused", Code: "id_reused", Message: idReused, Original: &original}
	case 4, 5:
		status := []string{"refused", "unknown"}[variant-4]
		return answer{Status: status, Code: codes[d.below(len(codes))], Message: d.text()}
	}
	return answer{}
}

func (d *decoder) outcome() answer {
	if d.below(2) == 1 {
		return answer{Status: "aborted", Code: d.text(), Message: d.text()}
	}
	return answer{Status: "committed", Result: d.bytes()}
}

// below reads a number that must be less than count.
func (d *decoder) below(count int) int {
	value := d.integer()
	if value >= uint64(count) {
		d.err = errMalformed
		return 0
	}
	return int(value)
}

func (d *decoder) integer() uint64 {
	value, length := binary.Uvarint(d.rest)
	if length <= 0 {
		d.err = errMalformed
		return 0
	}
	d.rest = d.rest[length:]
	return value
}

func (d *decoder) bytes() (bytes []byte) {
	length := d.integer()
	if length > uint64(len(d.rest)) {
		d.err = errMalformed
		return nil
	}
	bytes, d.rest = d.rest[:length:length], d.rest[length:]
	return bytes
}

func (d *decoder) text() string { return string(d.bytes()) }
