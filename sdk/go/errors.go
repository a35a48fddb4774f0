package leaseflow

import "fmt"

// AbortedError says that the workflow ran, and ended with no effects. This is final for its id.
type AbortedError struct {
	// Code is the workflow's own, or "exception", "limit_exceeded" or "cancelled".
	Code    string
	Message string
	// ID is the id's name, by which "leaseflow dead-letters --id" finds a failure.
	ID string
}

func (e *AbortedError) Error() string {
	return fmt.Sprintf("leaseflow: aborted: %s: %s", e.Code, e.Message)
}

// RefusedError says that this call had no effects, and never will.
type RefusedError struct {
	// Code is one of the API's, or "bad_address" if no worker is at any of the URLs,
	// or "interrupted" if the context was cancelled or the client closed.
	Code    string
	Message string
	// Original is the outcome of the id's first use, if Code is "id_reused" and the token may read it.
	Original *Outcome
	cause    error
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("leaseflow: refused: %s: %s", e.Code, e.Message)
}

// Unwrap gives the context's error, if that is why the call ended.
func (e *RefusedError) Unwrap() error { return e.cause }

// UnknownError says that the call may have taken effect, or may yet.
// Run it again with this ID, or cancel the ID.
type UnknownError struct {
	Code    string
	Message string
	ID      ID
	cause   error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("leaseflow: outcome unknown: %s: %s", e.Code, e.Message)
}

// Unwrap gives the context's error, if that is why the call ended.
func (e *UnknownError) Unwrap() error { return e.cause }

// DecodeError says that the call succeeded, so a run has committed, but that its JSON
// does not fit the variable that was passed for it.
type DecodeError struct {
	JSON  []byte
	cause error
}

func (e *DecodeError) Error() string {
	return fmt.Sprintf("leaseflow: the call succeeded, but its value cannot be decoded: %v", e.cause)
}

// Unwrap gives the error of encoding/json.
func (e *DecodeError) Unwrap() error { return e.cause }
