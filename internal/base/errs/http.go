package errs

import "net/http"

// HTTPStatus is the status that goes with a code.
func HTTPStatus(code string) int {
	switch code {
	case Invalid:
		return http.StatusBadRequest
	case Conflict:
		return http.StatusConflict
	case NotFound:
		return http.StatusNotFound
	case Unavailable:
		return http.StatusServiceUnavailable
	case Overloaded:
		return http.StatusTooManyRequests
	case Full:
		return http.StatusInsufficientStorage
	case Denied:
		return http.StatusForbidden
	case Unknown:
		return http.StatusGatewayTimeout
	}
	return http.StatusInternalServerError
}
