package client

import (
	"encoding/json"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// statusJSON returns the JSON of a status. A build of cluster version 4 sends only the rounded form.
func statusJSON(response *pb.GetStatusResponse) ([]byte, error) {
	if exact := response.GetStatusJson(); exact != "" {
		return []byte(exact), nil
	}
	return json.Marshal(clampNumbers(response.GetStatus().AsMap()))
}

// clampNumbers keeps every number within the range of an int64. A status travels as doubles, in which
// the largest integers are rounded up to 2^63.
func clampNumbers(value any) any {
	const largest = 1<<63 - 1024 // the largest double below 2^63
	switch value := value.(type) {
	case float64:
		return max(min(value, largest), -largest)
	case map[string]any:
		for key := range value {
			value[key] = clampNumbers(value[key])
		}
	case []any:
		for i := range value {
			value[i] = clampNumbers(value[i])
		}
	}
	return value
}
