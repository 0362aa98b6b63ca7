package builtin

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// BlockEncryptionModes are the values of block_encryption_mode in MySQL's order. The first is the default.
var BlockEncryptionModes = func() (modes []string) {
	for _, chaining := range []string{"ecb", "cbc", "cfb1", "cfb8", "cfb128", "ofb"} {
		modes = append(modes, "aes-128-"+chaining, "aes-192-"+chaining, "aes-256-"+chaining)
	}
	return modes
}()

var encryptionDefinitions = map[string]definition{
	"aes_encrypt": defineCipher(aesCipher.encrypt),
	"aes_decrypt": defineCipher(aesCipher.decrypt),
}

// aesCipher serves one call. Its methods overwrite their argument and vector.
type aesCipher struct {
	block    cipher.Block
	chaining string
	vector   []byte
}

// parseEncryptionMode splits one of BlockEncryptionModes.
func parseEncryptionMode(mode string) (keySize int, chaining string) {
	keyBits, _ := strconv.Atoi(mode[len("aes-"):len("aes-128")])
	return keyBits / 8, mode[len("aes-128-"):]
}

func defineCipher(apply func(aesCipher, []byte) datum) definition {
	const vectorIndex, wrongParameterCount, invalidVector = 2, 1582, 1882
	return definition{2, 6, func(b *binder) *Function {
		if len(b.arguments) > vectorIndex+1 {
			return b.reject("%s with a key derivation function", b.name)
		}
		return newOrdered(newBinaryType(b.types[0].GetMaxSize()+aes.BlockSize), listSteps(2, asIs), func(c *Call) datum {
			keySize, chaining := parseEncryptionMode(cmp.Or(c.BlockEncryptionMode, BlockEncryptionModes[0]))
			state := aesCipher{chaining: chaining}
			switch hasVector := c.count() > vectorIndex; {
			case chaining == "ecb" && hasVector:
				c.Advise(sqlerror.WarningOptionIgnored, "<IV> option ignored")
			case chaining == "ecb":
			case !hasVector:
				return c.Fail(wrongParameterCount, "Incorrect parameter count in the call to native function '%s'", b.name)
			case c.get(vectorIndex).IsNull() || len(c.getBytes(vectorIndex)) < aes.BlockSize:
				return c.Fail(invalidVector, "The initialization vector supplied to %s is too short. Must be at least %d bytes long", b.name, aes.BlockSize)
			default:
				state.vector = []byte(c.getBytes(vectorIndex)[:aes.BlockSize])
			}
			if len(c.getBytes(1)) > keySize {
				c.Advise(sqlerror.WarningAESKeySize, "AES key size should be %d bytes length or secure KDF methods hkdf or pbkdf2_hmac should be used", keySize)
			}
			state.block = deriveKeyed(c, 1, keySize, func() cipher.Block { return newCipher(c.getBytes(1), keySize) })
			if data := c.getBytes(0); c.fitsPacket(b.name, len(data)+aes.BlockSize) {
				return apply(state, []byte(data))
			}
			return nil
		})
	}}
}

// newCipher folds key into keySize bytes with XOR, as MySQL does.
func newCipher(key string, keySize int) cipher.Block {
	folded := make([]byte, keySize)
	for i, part := range sqlvalue.ViewBytes(key) {
		folded[i%keySize] ^= part
	}
	block, _ := aes.NewCipher(folded) // fails only for another key size
	return block
}

// isPadded reports whether the mode pads as in PKCS #7.
func (a aesCipher) isPadded() bool { return a.chaining == "ecb" || a.chaining == "cbc" }

func (a aesCipher) encrypt(data []byte) datum {
	if !a.isPadded() {
		return a.applyKeyStream(data, false)
	}
	paddingLength := aes.BlockSize - len(data)%aes.BlockSize
	if data = append(data, bytes.Repeat([]byte{byte(paddingLength)}, paddingLength)...); a.chaining == "cbc" {
		cipher.NewCBCEncrypter(a.block, a.vector).CryptBlocks(data, data)
		return string(data)
	}
	for chunk := range slices.Chunk(data, aes.BlockSize) {
		a.block.Encrypt(chunk, chunk)
	}
	return string(data)
}

// decrypt returns NULL if the size or the padding is invalid.
func (a aesCipher) decrypt(data []byte) datum {
	switch {
	case !a.isPadded():
		return a.applyKeyStream(data, true)
	case len(data) == 0 || len(data)%aes.BlockSize != 0:
		return nil
	case a.chaining == "cbc":
		cipher.NewCBCDecrypter(a.block, a.vector).CryptBlocks(data, data)
	default:
		for chunk := range slices.Chunk(data, aes.BlockSize) {
			a.block.Decrypt(chunk, chunk)
		}
	}
	last := data[len(data)-1]
	if text, isPadded := bytes.CutSuffix(data, bytes.Repeat([]byte{last}, int(last))); isPadded && last >= 1 && last <= aes.BlockSize {
		return string(text)
	}
	return nil
}

// applyKeyStream implements OFB and CFB. crypto/cipher deprecates both, and has no CFB with segments of 1 or 8 bits.
func (a aesCipher) applyKeyStream(data []byte, isDecrypting bool) string {
	segmentSize := aes.BlockSize
	switch a.chaining {
	case "cfb1":
		return a.applyBitFeedback(data, isDecrypting)
	case "cfb8":
		segmentSize = 1
	}
	var keyStream, input [aes.BlockSize]byte
	for segment := range slices.Chunk(data, segmentSize) {
		a.block.Encrypt(keyStream[:], a.vector)
		copy(input[:], segment)
		subtle.XORBytes(segment, segment, keyStream[:])
		feedback := segment
		if a.chaining == "ofb" {
			feedback = keyStream[:]
		} else if isDecrypting {
			feedback = input[:]
		}
		copy(a.vector[copy(a.vector, a.vector[segmentSize:]):], feedback)
	}
	return string(data)
}

func (a aesCipher) applyBitFeedback(data []byte, isDecrypting bool) string {
	var keyStream [aes.BlockSize]byte
	for index, input := range data {
		for shift := 7; shift >= 0; shift-- {
			a.block.Encrypt(keyStream[:], a.vector)
			data[index] ^= keyStream[0] >> 7 << shift
			carry := data[index] >> shift & 1
			if isDecrypting {
				carry = input >> shift & 1
			}
			for ordinal, part := range slices.Backward(a.vector) {
				a.vector[ordinal], carry = part<<1|carry, part>>7
			}
		}
	}
	return string(data)
}
