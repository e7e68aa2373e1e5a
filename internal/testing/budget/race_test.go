//go:build race

package budget

func init() { raceDetector = true }
