package builtin

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"github.com/transload/transload/internal/mysqlcompat/sqlvalue"
)

// The mode is aes-128-ecb, the default and only supported value of block_encryption_mode.
var encryptionDefinitions = map[string]definition{
	"aes_encrypt": defineCipher(encryptBlocks),
	"aes_decrypt": defineCipher(decryptBlocks),
}

func defineCipher(apply func(block cipher.Block, data []byte) datum) definition {
	const vectorIndex = 2
	return definition{2, 6, func(b *binder) *Function {
		if len(b.arguments) > vectorIndex+1 {
			return b.refuse("%s with a key derivation function", b.name)
		}
		return newOrdered(newBinaryType(b.types[0].GetMaxSize()+aes.BlockSize), listSteps(2, asIs), func(c *Call) datum {
			if c.count() > vectorIndex {
				c.Advise(1618, "<IV> option ignored")
			}
			if len(c.getBytes(1)) > aes.BlockSize {
				c.Advise(3237, "AES key size should be %d bytes length or secure KDF methods hkdf or pbkdf2_hmac should be used", aes.BlockSize)
			}
			block := deriveOnce(c, 1, func() cipher.Block { return newCipher(c.getBytes(1)) })
			if data := c.getBytes(0); c.fitsPacket(b.name, len(data)+aes.BlockSize) {
				return apply(block, []byte(data))
			}
			return nil
		})
	}}
}

// newCipher folds key into 128 bits with XOR, as MySQL does.
func newCipher(key string) cipher.Block {
	var folded [aes.BlockSize]byte
	for i, part := range sqlvalue.ViewBytes(key) {
		folded[i%len(folded)] ^= part
	}
	block, _ := aes.NewCipher(folded[:]) // fails only for another key size
	return block
}

// encryptBlocks pads data as in PKCS #7. It overwrites data.
func encryptBlocks(block cipher.Block, data []byte) datum {
	paddingLength := aes.BlockSize - len(data)%aes.BlockSize
	data = append(data, bytes.Repeat([]byte{byte(paddingLength)}, paddingLength)...)
	for chunk := range slices.Chunk(data, aes.BlockSize) {
		block.Encrypt(chunk, chunk)
	}
	return string(data)
}

// decryptBlocks returns NULL if the size or the padding is invalid. It overwrites data.
func decryptBlocks(block cipher.Block, data []byte) datum {
	if len(data) == 0 || len(data)%aes.BlockSize != 0 {
		return nil
	}
	for chunk := range slices.Chunk(data, aes.BlockSize) {
		block.Decrypt(chunk, chunk)
	}
	last := data[len(data)-1]
	if text, isPadded := bytes.CutSuffix(data, bytes.Repeat([]byte{last}, int(last))); isPadded && last >= 1 && last <= aes.BlockSize {
		return string(text)
	}
	return nil
}
