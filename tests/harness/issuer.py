"""A JWT issuer that signs with PyJWT and publishes its keys over HTTP."""

import time

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from harness.mock_server import MockServer

KEY_GENERATORS = {
    "RS256": lambda: rsa.generate_private_key(65537, 2048),
    "PS256": lambda: rsa.generate_private_key(65537, 2048),
    "ES256": lambda: ec.generate_private_key(ec.SECP256R1()),
    "EdDSA": ed25519.Ed25519PrivateKey.generate,
}


def sign_token(claims, key, algorithm, key_id):
    return jwt.encode(claims, jwt.Key.load(key, algorithm), algorithm, {"kid": key_id})


class Issuer(MockServer):
    def __init__(self):
        self.private_keys = {}
        self.public_keys = {}
        self.request_count = 0
        self.is_available = True
        for algorithm in KEY_GENERATORS:
            self.add_key(algorithm, algorithm)
        super().__init__(self.get_key_set)

    def get_key_set(self, _request):
        self.request_count += 1
        return 200 if self.is_available else 500, {"keys": list(self.public_keys.values())}, {}

    def add_key(self, key_id, algorithm="ES256"):
        key = KEY_GENERATORS[algorithm]()
        self.private_keys[key_id] = key, algorithm
        public_key = jwt.get_algorithm_by_name(algorithm).to_jwk(key.public_key(), as_dict=True)
        self.public_keys[key_id] = public_key | {"kid": key_id, "alg": algorithm}

    def build_claims(self, **overrides):
        """An override of None removes the claim."""
        claims = {"iss": self.url, "aud": "lakeseek", "exp": int(time.time()) + 3600, "sub": "7"}
        return {name: value for name, value in (claims | overrides).items() if value is not None}

    def create_token(self, key_id="RS256", **claims):
        return sign_token(self.build_claims(**claims), *self.private_keys[key_id], key_id)

    def build_config(self, **settings):
        key_setting = {} if "all_keys" in settings else {"key_claim": "sub"}
        return {
            "issuer": self.url,
            "audience": "lakeseek",
            "jwks_url": f"{self.url}/jwks.json",
            "indexes": ["history"],
            **key_setting,
            **settings,
        }
