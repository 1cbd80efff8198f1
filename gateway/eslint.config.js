import js from '@eslint/js';
import globals from 'globals';

const AS_TEXT = 'Ids and messages come from users: put them in as text.';

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, L: 'readonly' } },
    rules: {
      eqeqeq: 'error',
      'no-var': 'error',
      'prefer-const': 'error',
      'no-restricted-properties': [
        'error',
        ...['innerHTML', 'outerHTML', 'insertAdjacentHTML'].map((property) => ({ property, message: AS_TEXT })),
      ],
    },
  },
];
