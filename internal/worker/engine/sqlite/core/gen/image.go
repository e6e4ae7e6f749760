package main

import (
	"fmt"
	"regexp"
	"strconv"
)

var (
	segment     = regexp.MustCompile(`memory_init\(\*m\.memory, data\[(\d+):(\d+)\], uint32\((\w+)\)`)
	firstMemory = regexp.MustCompile(`\bminMem = (\d+)`)
)

// memoryImage joins the segments with which upstream's constructor fills the memory. It also returns the
// declarations of where the image goes, and of where the memory that upstream starts with ends.
func memoryImage(source string, data []byte) (image []byte, declarations string) {
	segments := segment.FindAllStringSubmatch(source, -1)
	start := number(segments[0][3])
	for _, s := range segments {
		image = append(image, make([]byte, number(s[3])-start-len(image))...)
		image = append(image, data[number(s[1]):number(s[2])]...)
	}
	return image, fmt.Sprintf("\nconst dataAt, stackAt = %d, %s * wasmPage\n\n", start, firstMemory.FindStringSubmatch(source)[1])
}

func number(text string) int {
	n, err := strconv.ParseInt(text, 0, 0)
	if err != nil {
		panic(err)
	}
	return int(n)
}
