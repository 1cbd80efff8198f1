// The form that takes a token.

import { byId, complain } from './dom.js';
import { hasToken, setToken } from './servers.js';

export function onSignIn(next) {
  byId('change-token').hidden = !hasToken();
  byId('change-token').onclick = () => {
    byId('sign-in').hidden = false;
    byId('token').focus();
  };

  byId('sign-in').onsubmit = (event) => {
    event.preventDefault();
    // Tokens are pasted from files and chats, with the quotes and the header that stood round them.
    const token = byId('token').value.replace(/^\s*Bearer\s|["'‘’“”\s]|,\s*$/gi, '');
    const usable = /^[!-~]+$/.test(token);
    complain('token', usable ? '' : 'That is not a token: it has characters that no token has.');
    if (!usable) return;
    setToken(token);
    byId('token').value = '';
    byId('sign-in').hidden = true;
    byId('change-token').hidden = false;
    next();
  };
}
