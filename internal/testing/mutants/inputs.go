package main

// These mutants pass over a part of what a caller or an operator has given.
func init() {
	add := func(name, pkg, test string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{pkg, "-run=" + test}, patches: []patch{change}})
	}
	add("nested-unknown-field-is-dropped", "./internal/front/api", "AWriteWithAnUnknownField", patch{"front/api/unknownfields.go", `nested != nil {`, `nested != nil && false {`})
	add("unknown-field-of-a-batch-is-dropped", "./internal/front/api", "AWriteWithAnUnknownField", patch{"front/api/unknownfields.go", `length > 0 {`, `length > 0 && false {`})
	add("spoilt-certificate-is-dropped", "./internal/server/pki", "NoSpoiltCertificate", patch{"server/pki/pem.go", `found != nil {`, `found != nil && false {`})
}
