package workload

import "strings"

const (
	textAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	// The vocabulary of realistic text has 2^vocabularyBits words.
	vocabularyBits = 13
)

// commonWords are the first ranks of the vocabulary. The other words alternate between onsets and nuclei.
var (
	commonWords = strings.Fields(`the to a of and I is in you it that for on be not are with this have my but was just so at all if we can
		they like what your do about one me out when as from will people there more no get time an or he up who how has think know good now only`)
	onsets = strings.Fields("t t t n n s s r r l l d d m m c c p b f g h w v k th st ch sh nt nd pr tr ll ss ck gr j qu x z")
	nuclei = strings.Fields("e e e e e a a a i i i o o o u u ea ou y")
	// A word beyond the common ones has one of wordEndings, and each word one of wordSeparators.
	wordEndings    = strings.Split(",,,,s,s,ed,ing,er,ly,tion,n,t,d,r,l", ",")
	wordSeparators = strings.Split(strings.Repeat(" |", 46)+", |, |, |, |. |. |. |. |! |? |'s |: |-| (|) | @| #| 2027 ", "|")
)

// drawText returns ASCII text whose length follows size.
func (s *stream) drawText(size Size, isRealistic bool) string {
	length := s.drawSize(size)
	var buffer [512]byte
	text := buffer[:0]
	for len(text) < length {
		if isRealistic {
			text = s.appendWord(text)
		} else {
			text = s.appendRandomCharacters(text)
		}
	}
	return string(text[:length])
}

func (s *stream) appendRandomCharacters(text []byte) []byte {
	random := s.drawBits()
	for range 10 {
		text = append(text, textAlphabet[random&63])
		random >>= 6
	}
	return text
}

// appendWord appends a word and its separator. Ranks follow Zipf's law, and the constants make the text compress about like
// unrelated short English texts. See journal/response-compression.md.
func (s *stream) appendWord(text []byte) []byte {
	start, rankBits := len(text), s.drawIndex(vocabularyBits)
	isCapitalized := start < 2 || strings.IndexByte(".!?", text[start-2]) >= 0
	if rank := 1<<rankBits - 1 + s.drawIndex(1<<rankBits); rank < len(commonWords) {
		text = append(text, commonWords[rank]...)
	} else {
		spelling := stream{mixBits(uint64(rank))}
		for range 1 + spelling.drawIndex(rankBits/4+1) {
			text = append(append(text, spelling.drawElement(onsets)...), spelling.drawElement(nuclei)...)
		}
		text = append(text, spelling.drawElement(wordEndings)...)
		isCapitalized = isCapitalized || spelling.drawIndex(3) == 0
	}
	if isCapitalized {
		text[start] &^= 'a' - 'A'
	}
	return append(text, s.drawElement(wordSeparators)...)
}

func (s *stream) drawElement(elements []string) string { return elements[s.drawIndex(len(elements))] }
